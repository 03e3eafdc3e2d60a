# One file with a Latin-1 name made a backup that could not be restored

A tester, which was a model, found it at `8177236a` with the script `odd_file_name_spoils_backup`. `backup` exited 0.

**Cause.** Only the reader checked names.

**Fix.** The writer refuses, and names the file.

**Test.** `TestAFileWhoseNameNoBackupCanHaveIsRefusedAtOnce`, which failed without the fix.
