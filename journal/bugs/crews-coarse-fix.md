# A crew's fix that was good to 5 km passed for exact

**Found by** a model tester (`crews_coarse_fix_is_exact`).

**Cause.** Its accuracy was dropped.

**Fix.** The page says that distances are rough, and by how much. The desk, whose word for a crew has no margin, is not given such a position.

**Test.** `TestACrewsCoarseFixIsSaidToBeSoAndPlacesItAtNoDesk`, which failed without it. **Cost.** A crew whose fix is worse than 100 m has no place at the desk.
