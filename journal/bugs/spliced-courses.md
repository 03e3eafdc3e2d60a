# Two courses of one log were joined

**Found by** a model tester. A spare was copied over its desk. The inbox gave 20 SOS twice, and one that nobody had was shown as passed.

**Cause.** Courses were told apart only where their files overlapped.

**Fix.** A segment that ends in claimed zeros was the last when it was copied, so later ones are strays. A replay that meets a key twice also hides the first.

**Test.** `TestShorterCourseIsNotJoinedToALongerOne`.

**Cost.** After a restore over the same folder, others' later messages are fetched again.

**Test today.** `TestBackupUnpackedOverAnyFolderIsWholeAndKeepsWhatThatSaved`. The tests that are named above are gone.
