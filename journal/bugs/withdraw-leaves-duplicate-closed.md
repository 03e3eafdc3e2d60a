# Taking back a row's close left its duplicates closed

**Found by** a model tester, with `withdraw_leaves_duplicate_closed`.

**Cause and fix.** [The same cause](turn-back-misses-duplicate.md). It now goes to the calls that were closed with the row.

**Test.** `TestTakingBackACloseOpensAllOfItsRow`.
