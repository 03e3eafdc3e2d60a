# A split did not give back a `life` that the desk had set

**Found by** a model tester (`split_loses_desks_life`).

**Cause.** The split undid the row's `low`, but not its replacing of the earlier triage.

**Fix.** A `life` stands again once what replaced it is undone. No lower triage comes back.

**Test.** `TestPartingGivesBackALifeThatTheDeskHadSet`, which failed without it. **Cost.** None.
