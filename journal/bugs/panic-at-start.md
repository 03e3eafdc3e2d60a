# A start that took messages back into a full folder panicked

**Found by** a model tester, at 30 starts of 30.

**Cause.** A refused message began a thinning, whose goroutine woke a node that had no store yet.

**Fix.** No chore begins until the store is open.

**Test.** `TestStartThatTakesMessagesBackWakesNobody`.

**Cost.** None.

**Test today.** `TestBackupUnpackedOverAnyFolderIsWholeAndKeepsWhatThatSaved`, only in part: it starts full, mixed folders, and the second copies of that day are gone. The tests that are named above are gone.
