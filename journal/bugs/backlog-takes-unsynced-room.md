# A catch-up on a slow disk had the node's own SOS refused

**Found by** a model tester. A wiped node fetched 50 MB of SOS, with 300 ms added to each sync, and refused 18 of its owner's 43. `7fbccfa` does it too.

**Cause.** At most 8 MiB may wait for a sync. Others' SOS and the node's own stopped at the same mark, and a catch-up filled it to the last record.

**Fix.** Others' messages stop 2 MiB sooner. They are fetched again, and a refused send is not.

**Test.** `TestBacklogLeavesOwnMessagesRoomBehindASlowSync`. The tester's script now has 0 of 37 refused with 700 ms added, where `7fbccfa` has 33 of 58.

**Cost.** A catch-up that is bound by slow syncs writes a quarter less in each: that run took 14 s, and `7fbccfa` 11 s.
