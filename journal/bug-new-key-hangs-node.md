# A copy that hears its original while its disk hangs holds the whole node up (open)

**Found by** a tester, a model, with `fsfreeze` on real ext4, in 2 runs of 2. An SOS had not crossed the node after 32 s, its link dropped, and its status timed out. `a28b1ab` does the same.

**Cause.** The copy takes a new key at once, and `NewIdentity` writes and syncs it under the node's lock, with no bound on the wait.

**Test.** `TestKnownBugNewKeyOnAHungDiskHoldsItsCallUp`.

**Not attempted.** The bound that [the note of a home](bug-home-write-hangs-node.md) has is not enough here. A write that is left behind would change the key on the disk while the node signs with the old one.
The node would have to write the key aside, hold its sends, and change over afterwards.
