# One bad inode stopped every backup

**Found by** a model tester, on a real ext4 (`one_bad_inode_stops_backup`).

**Cause.** Only failed reads were salvaged, and no failed `stat` or `open`.

**Fix.** Such a file is left out and named, and the command saves the rest under a new name only, and fails. A setting that cannot be opened still stops it, since a restore would take that setting away.

**Test.** `TestAFileWithABadInodeCostsABackupOnlyItself`, which failed without the fix.

The script `bad_sector_stops_backup` wants exit code 0, and so still fails. Its backup is made. The code is 1 on purpose, as its author advised.
