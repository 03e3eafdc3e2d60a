# A quota that refused the copy of a shared segment stopped all thinning

**Found by** a tester, a model, from the code, beside [the same with a dead sector](dead-sector-beside-snapshot.md). A test then showed it. It came with [another fix](split-beside-snapshot-fills-disk.md), and was in no release.

**Cause.** Only free space was asked whether the copy fits. A copy that failed was tried again, ahead of any other thinning.

**Fix.** A segment whose copy has failed is left whole until there is nothing else to thin.

**Test.** `TestSharedSegmentThatCannotBeCopiedStopsNoThinning`.

**Cost.** After a passing failure such a segment keeps its room until then, or until the snapshot goes or the node restarts.

**Test today.** `TestFullNodeGoesOnBesideASnapshotWithADeadSectorOrAQuota`. The tests that are named above are gone.
