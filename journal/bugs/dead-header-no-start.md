# One dead block under a header, and the node never started again

**Found by** a model tester, on real ext4.

**Cause.** A start mends a header in place. The kernel must read a block to change part of it, so the write failed, and that ended the start. The tests' disk let such a write through.

**Fix.** If one copy can be neither read nor mended, and the other is sound and of this version, the start logs that and goes on.

**Test.** `TestDeadSectorUnderOneHeaderStopsNoStart`.

**Cost.** The folder then has one header, and each start spends its 5 s on the other.

**Test today.** `TestDeadSectorUnderOneHeadStopsNoStart`. The tests that are named above are gone.
