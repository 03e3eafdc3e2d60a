# One dead block at the end of `own0` ended all second copies

**Found by** a model tester, on real ext4.

**How it showed.** None of the next 400 own SOS got a second copy, so a backup of the running node lacked ten.

**Cause.** The kernel must read a block to add to it. The failed write was tried at the same place for ever.

**Fix.** After a write that fails for anything but room, the other file takes its turn.

**Test.** `TestDeadSectorAtTheEndOfTheSecondCopiesEndsNoCopying`.

**Cost.** Once the files are full, the failed one is dropped first, though it may have the later messages.

**Left.** With a dead last block in both files, copying still stands until the operator removes one.

**Test today.** `TestFileOfOwnMessagesThatTakesNoWritesEndsNoSecondCopies`. The tests that are named above are gone.
