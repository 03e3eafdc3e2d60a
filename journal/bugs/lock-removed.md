# With the lock file removed, two nodes wrote one log

**Found by** a model tester. 51 of 150 SOS were overwritten.

**Cause.** Only the file was locked.

**Fix.** The folder itself is locked too, where the system allows.

**Test.** `TestFolderStaysLockedWithoutItsLockFile`.
