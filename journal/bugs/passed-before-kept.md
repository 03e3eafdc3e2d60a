# "Passed" came before the neighbour had synced

**Found by** a model tester. In 10 of 15 kills the only neighbour came back without SOS that stayed passed.

**Cause.** An echoed clock proved receipt, and not a sync.

**Fix.** The neighbour answers after its sync. See [the fuller entry](passed-nobody-has-it.md).

**Test.** `TestANeighbourSaysKeptOnlyOfWhatItHasSynced`.

**Cost.** As there.
