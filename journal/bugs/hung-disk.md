# A hung disk hung the whole node

**Found by** a model tester. After 368 KB it had no links and no API.

**Cause.** Claims of space, early seals, new segments and pages of the index were written under the node's lock.

**Fix.** All can be done without, so each runs on another goroutine, and is waited for 250 ms. While one is stuck there is no other, and the next sync waits for it, since late zeros must not land on records.

**Test.** `TestHungDiskHoldsNoCallUp`.

**Cost.** A hand-off for each such write.

**Left.** [Reads and other long calls](long-calls-hold-the-lock.md).

**Test today.** `TestHungOrSlowReadsOfMessagesHoldNoCallUp` and `TestHungWritesHoldNoCallUp`. The tests that are named above are gone.
