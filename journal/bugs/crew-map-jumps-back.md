# A crew's reload put it back at its launch on the desk's map

**Found by** a model tester (`crew_map_jumps_back`).

**Cause.** Its renewed fix was only in memory, so the page fell back on the form's old position.

**Fix.** The fix is kept in the browser until the crew signs off.

**Test.** `TestACrewIsNotPutBackAtItsLaunchByAReload`, which failed without it. **Cost.** None.
