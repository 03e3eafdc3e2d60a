# A crew's own turning back alerted it

**Found by** a model tester, with `own_turn_back_false_alert`. It was told that its job was lost or recalled.

**Cause.** The page stopped asking for the call, and took its absence for a loss. **Fix.** It asks for the call of each job that it knows of.

**Test.** `TestACrewsOwnTurningBackRaisesNoAlert`. **Cost.** None.
