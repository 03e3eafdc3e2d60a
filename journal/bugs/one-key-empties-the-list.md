# One key emptied every crew's list

**Found by** a model tester.

**How it showed.** At default settings, 13 MB of updates to a stranger's own call left 0 of 15 real calls.

**Cause.** Whatever was said under a caller's key never counted as bulk, and the search text of U+FDFA is 11 times longer than it.

**Fix.** Memory is counted in bytes for each key (`internal/calls/trim.go`). What a key holds beyond its share goes first, from whoever has most, however fresh it is.
Only the few voices that can move or end a call are counted with it. Capping the search text was not needed, and would have hidden words in scripts that decompose.

**Test.** `TestOneKeyPushesOutNobodyElsesCall`.

**Cost.** A trim sorts its entries three times, where it did twice. It runs once in each quarter of the memory.

**Test today.** `TestOneKeyCannotFillTheScreen` and `TestFloodsPushOutNothingAndStayInBounds`. The tests that are named above are gone.
