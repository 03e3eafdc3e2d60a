# Two tests of the store failed if their process was held up

**Found by** a model that paused test processes at random, for up to 0.6 s at a time. `TestConformance` then failed in 8 of 8 runs, and `TestSyncRunsBesideOtherCalls` in 1 of 41. Neither was seen to fail without pauses.

**Cause.** The store gives a read 0.25 s, and then leaves it for later, so that a hung disk cannot hang the node. These tests make many thousands of reads in real time, and want each at the first try.

**Fix.** Both run in virtual time, in which no time passes during a read. Their steps, seeds and checks, and the store's limit, are as they were. With pauses, both then passed in 30 of 30 runs.

**Left over.** Other tests have the same limit in real time, with far fewer reads. None failed with pauses.

**Cost.** None: the node is unchanged.
