# A hung read of the index stopped the whole node

**Found by** a model, with a disk on FUSE. An SOS waited all 15 s.

**Cause.** A read of bbolt's mapping is a page fault, during which Go cannot hand its thread on.

**Fix.** [The move to SQLite](../design/index-of-calls.md#sqlite-in-blocks). That page has the other options, and the costs.

**Test.** `TestHungReadOfTheIndexHoldsNoSOSUp`, which was the test of a known bug.
