# Messages that came back were never synced

**Found by** a model tester. History stayed empty, and past 8 MiB every SOS got 507.

**Cause.** The upkeep wrote them, and only a write through the keeper began a sync.

**Fix.** The node asks the store after each upkeep whether it wants a sync.

**Test.** The tester's scripts on real nodes, and `TestFullDiskThatShowsAsAFailedSyncIsSaid` for the asking.
