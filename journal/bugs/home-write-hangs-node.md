# The first send from a restored folder hung the whole node on a hung disk

**Found by** a tester, a model, with `fsfreeze` on real ext4. The node's links dropped, and an SOS had not crossed it after 40 s. `a28b1ab` does the same.

**Cause.** The first send after a move or a restore notes the folder's new home. That file was written and synced under the node's lock, with no bound on the wait.

**Fix.** It is waited for a quarter of a second, like the other writes outside a sync. Unlike those it is never dropped: it follows a write that is stuck, and the next sync waits for it. So no send is saved before the note.

**Test.** `TestHomeIsNotedOnAHungDiskWithoutHoldingACallUp`.

**Cost.** If the write fails after that wait, the log does not say so.

**Left.** [Taking a new key](new-key-hangs-node.md) still has no such bound.

**Test today.** `TestHungWritesHoldNoCallUp`. The tests that are named above are gone.
