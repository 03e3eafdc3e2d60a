# A resume during failed reads blamed the limit

**Found by** a model tester, as a lead.

**Cause.** Thinning had failed, and the refusal said that the list was too long for the folder.

**Fix.** It says that room cannot be made for now, and why. It is still `ErrDiskFull`, on which readers go on with a shorter list.

**Test.** `TestResumeDuringFailedReadsGivesTheCause`.

**Cost.** None.

**Test today.** `TestResumeDuringFailedReadsGivesTheCause`. The code that had the bug went with [the old store](../design/store.md), so this test was written afresh, and holds the present one to the same rule.
