# A failed sync stopped thinning for good

**Found by** a model tester. A node with 52 MB free stored nothing.

**Cause.** No chore began until a sync had succeeded, and no sync began while every message was refused.

**Fix.** Chores go on, and the store asks for a sync each second until one succeeds.

**Test.** `TestFailedSyncDoesNotStopThinning`.

**Test today.** `TestFullFolderGivesUpSpaceAfterFailedSyncs`. The tests that are named above are gone.
