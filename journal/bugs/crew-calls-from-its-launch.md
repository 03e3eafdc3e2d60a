# A crew's calls were pinned where it had launched

**Found by** a model tester (`crew_sos_from_launch`).

**Cause.** The fix that is renewed each minute served only distances and the desk. The form kept the one from **Locate me**.

**Fix.** A fine fix renews the form's too. If the new one is rough, or the form has words beside its own, a move puts that in doubt instead.

**Test.** `TestACrewsCallIsNotPinnedWhereItLaunched`, which failed without it. **Cost.** A crew with a call of its own is shown that its move is unsent.
