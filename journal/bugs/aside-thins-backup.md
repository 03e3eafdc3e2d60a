# Files that were set aside made a node thin its backup

**Found by** a model tester, on a disk that the replaced folder had filled.

**Cause.** They took the free space from which the limit is worked out, and the node never touched them.

**Fix.** Where the disk sets the limit and the folder is short, `shed.go` removes them one at a time before anything is thinned. Each is read again first, since a later restore may have
undone what was taken from it. It stays if it has damage, a saved message that history lacks, or a record of format version 1 from another log, which does not say whose it is.

**Test.** `TestFilesThatAreSetAsideLeaveARestoredBackupItsRoom`, `TestShortDiskKeepsWhatMayBeASavedMessagesOnlyCopy`.

**Cost.** Others' messages in such a file are given up with it. The node waits while it reads one.

**Test today.** `TestBackupUnpackedOverAnyFolderIsWholeAndKeepsWhatThatSaved`, only in part: it checks that the backup is whole only once the limit is lifted. The tests that are named above are gone.
