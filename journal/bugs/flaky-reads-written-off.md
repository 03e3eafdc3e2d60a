# Flaky reads beside a dead sector counted as damage

**Found by** a tester, a model, as a lead: up to 2,006 damaged stretches, and thousands of repeats for a follower. Its script did so in 8 runs of 8.

**Cause.** For 10 s after a sector is written off, any other is written off at its first failure, so that many dead sectors hold a reader up only once. Each renewed the 10 s, so a flaky disk never left that state.

**Fix.** In that state a sector is read again at once, up to 40 times or for 20 ms. A read does that in vain for only one sector, and none does once failures have taken a quarter of a second in that round.

**Test.** `TestFlakyReadsBesideADeadSectorAreNoDamage`. On the fake disk, 30 s in which 20% to 80% of reads failed made 194 to 555 stretches before, and at most one after.

**Not taken.** To give each further stretch 5 s would keep an inbox waiting for minutes on a disk with many dead sectors.

**Cost.** Up to 20 ms more for a read of a dead sector, in those 10 s.

**Left.** Reads that all fail in those 10 s, or that are slow to fail, are still written off, [as are those of a start](long-read-error.md).

**Test today.** `TestFlakyReadsBesideADeadSectorCostOnlyItsMessages`. The tests that are named above are gone.
