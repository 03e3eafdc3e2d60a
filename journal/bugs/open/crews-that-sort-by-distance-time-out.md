# Crews that sort by distance time out

**Status.** Open: abuse

**For users.** With 200,000 calls, hundreds of moving crews that sort by distance can time each other out.

**Tests.** `TestKnownBugEachStepOfACrewThatSortsByDistanceTakesAPassOverAllCalls`.

**Notes.** [Each new list passes over all calls](../crews-blank-the-desk.md).
