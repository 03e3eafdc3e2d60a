# A node that had lost its key trusted a removed one again after a restore

The tester of the fixes to restores, which was a model, found it with the script `lost_key_restore_revives_stolen_key`. `8177236a` has it too. The command did not name it.

**Cause.** The folder counted as the same node's only by its key.

**Fix.** It also does if its history goes on from the backup's.

**Test.** `TestSettingsBecomeTheBackupsButForWhatWasRevoked`, which failed without the fix.
