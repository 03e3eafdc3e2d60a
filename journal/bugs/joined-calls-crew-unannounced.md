# A crew was not told that another was going to a joined call

**Found by** a model tester, in a browser. Nor was it told when that crew turned back.

**Cause.** Of the answers on a joined call, only those with words alerted. **Fix.** Coming and turning back do too, as on the crew's own call.

**Test.** `TestACrewHearsWhoGoesToAJoinedCallAndOfItsEnd`. `TestACrewThatGoesToADuplicateHearsThatAnotherHasResolvedTheMainCall` holds a case that [an earlier fix](duplicates-plea-leaves-row-resolved.md) had mended. **Cost.** More alerts.
