# An empty node's backup replaced the only copy of the county's key

A tester, which was a model, found it at `8177236a` with the script `backup_replaces_other_key`. The exit code was 0.

**Cause.** `backup` asked only whether the file was a backup, and not whose.

**Fix.** The new file is compared with the earlier one before it takes the name. It must have the same key, and every message that the node had sent. An earlier file that cannot be read stays too.

**Test.** `TestABackupNeverReplacesABetterOne`, which failed without the fix. The script now passes.

**Cost.** The own messages of both files are read. A daily job fails until somebody restores the file or names another.

At first only the key was compared for a backup of folder version 1 or 2. Its messages are now read in place, by the upgrade's reader. `TestAnEarlierReleasesBackupIsReplacedOnlyByOneWithItsMessages` failed without that.
