# A page cancelled a call that the desk had taken by telephone

**Found by** a model tester (`stopped_call_cancels_desks_call`).

**Cause.** The page looks for a stopped call among its device's, by its words. The desk's screen shares that device, and did not tell it of its own calls. A stopped call was looked for for ever.

**Fix.** The desk's calls, saved or waiting, are left out. A stopped call is forgotten at the first whole board that lacks it after 5 minutes.

**Test.** `TestAStoppedCallTakesBackNoneThatTheDesksScreenTook`, which failed without it. **Cost.** A stopped call that only turns up after that, as from the mesh after a restore, stays open with its card. No test covers the 5 minutes.
