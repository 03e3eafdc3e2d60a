# A copy that hears its original while its disk hangs held the whole node up

**Found by** a tester, a model, with `fsfreeze` on real ext4, in 2 runs of 2. An SOS had not crossed the node after 32 s, its link dropped, and its status timed out. `a28b1ab` does the same.

**Cause.** The copy takes a new key at once, and `NewIdentity` writes and syncs it under the node's lock, with no bound on the wait.

**Fix.** The key is [written aside](../design/store-hung-disk.md#a-new-key), and the node changes over afterwards.

**Test.** `TestNewKeyOnAHungDiskHoldsNoCallUp`.
