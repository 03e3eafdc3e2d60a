# A forgetful node said that it was current while a neighbour was slow to recall

**Found by** a model author, by reading.

**Cause.** A neighbour that never answers a recall is not waited for beyond a second. The flag that tells it from one that has answered before was never set.
So a reply that took over a second, as from a slow disk, let the node say that it was current before it had looked through its forgotten span.

**Fix.** Each reply sets the flag.

**Test.** `TestForgetfulNodeIsNotCurrentWhileANeighbourIsSlowToRecall`. It was not run on real processes.

**Cost.** A neighbour that answers once and then no more keeps such a node catching up while it is linked.
