# A killed backup left a draft that filled the stick

A tester, which was a model, found it at `8177236a` with the script `hung_up_backup_blocks_later_ones`. Every later backup failed for lack of room.

**Cause.** Drafts have random names, and only their own process removed them.

**Fix.** A backup first removes the drafts of its file that no process holds.

**Test.** `TestABackupRemovesTheDraftOfOneThatWasKilled`, which failed without the fix.
