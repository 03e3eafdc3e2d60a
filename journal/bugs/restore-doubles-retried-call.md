# A retry made a second call after a restore over the same folder

A tester, which was a model, found it with the script `restore_doubles_retried_call`. The station had been renamed since the backup.

**Cause.** [The names that a first try may have](retry-after-station-set.md) counted as a setting, and were taken back, while the calls stayed.

**Fix.** The folder keeps that file, unless the backup's is later or another node's.

**Test.** `TestARestoreKeepsTheNamesThatARetryMayHave`, which failed without the fix. The script now passes. **Cost.** None.
