# A stolen key could not be removed on a full disk

**Found by** a model tester (`full_disk_keeps_stolen_key`).

**Cause.** The list is replaced by a new file.

**Fix.** If that fails for room and keys are only removed, their lines become comments where they stand. A list in UTF-16, or on a file system that copies on write, still gets the error.

**Test.** `TestKeysAreStruckOutWithNoNewFileOrByte`, for the edit. Only the script, which failed before and passes now, fills a disk. **Cost.** None.
