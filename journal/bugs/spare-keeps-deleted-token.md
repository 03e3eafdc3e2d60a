# A deleted token lived on at the spare

**Found by** a model tester (`spare_keeps_deleted_token`).

**Cause.** A folder with the same key kept each file of `https/` that the backup lacked.

**Fix.** A token is set aside if it is older than another folder's backup, which has other such files.

**Test.** `TestATokenThatWasDeletedBeforeTheBackupGoesAtASpare`, which failed without the fix.
