# A restore wrote over files that it could not read, and destroyed saved SOS

A tester, which was a model, found it with the scripts `restore_overwrites_unread_files` (failed reads, at `8177236a` too) and `restore_overwrites_roots_files` (root's files, a regression). 20 of 25 own SOS were gone, and the exit code was 0.

**Cause.** The folder's records were merged over the backup's by a reader that takes a failed read for a dead sector. The result then replaced the file. Throughout the restore, "cannot be read" passed for "absent" or "empty".

**Fix.** A restore refuses, and changes nothing, if it cannot read where the folder may have later records. A dead sector within what the backup has is still mended. A small file that cannot be read is never written over, but set aside.

**Test.** `TestARestoreWritesOverNoMessagesThatItMayNotRead`, which failed without the fix. Both scripts now pass.

**Cost.** A folder with a dead sector among its later messages must be backed up, and both backups restored into a new folder. The command says so.
