# A restored folder kept the limit of a larger disk

A tester, which was a model, found it at `8177236a` with the script `moved_folder_takes_whole_disk`. It took 66% of the small one.

**Cause.** The default limit is in the head, and only ever rises.

**Fix.** A restore lowers it to a quarter more than the backup's size. The start then raises it to half of the disk.

**Test.** `TestARestoredFolderDoesNotKeepTheLimitOfAnotherDisk`, which failed without the fix. The script now passes.

A folder that was moved with `cp` still kept its limit. A start now lowers a limit that is over half of the whole disk, to that half or to what a new limit would be (`TestACopiedFolderDoesNotKeepTheLimitOfAnotherDisk`, which has the trigger of the known-bug test that it replaces).
