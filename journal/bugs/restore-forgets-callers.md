# A restore took away a user's power to end her own call

**Found by** a model tester (`restore_forgets_callers`). It was a regression.

**Cause.** The file `callers` passed for a setting, so the backup's replaced it.

**Fix.** A restore keeps the lines of both.

**Test.** `TestARestoreKeepsTheCallersOfBothSides`, which failed without the fix.
