# Named messages push out real ones

**Status.** Open: abuse

**For users.** A hostile neighbour that names messages which do not exist can make a full node forget the ids of real ones.

**Tests.** `TestKnownBugKeysThatANeighbourOnlyNamesPushOutRealOnes`.

**Notes.** [Keys that a neighbour only names](../named-keys.md) push older real ones out of a full node's memory. A bound on them had a full node fetch more than it can keep. Forget missed keys in a span of their own.
