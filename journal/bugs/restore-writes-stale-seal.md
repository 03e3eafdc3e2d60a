# A restore spoilt a log with the folder's last seal

**Found by** the store's model, in seed 78003929. It is a second cause of ["a file is damaged"](restored-short-log-counts-as-damage.md).

**Cause.** A restore writes the folder's sound records over the backup's. But a log's last seal is replaced by the next if no record comes between, and the two can differ in length.

**Fix.** It leaves that seal out if the backup's log goes on for longer.

**Test.** `TestASparesLastSealSpoilsNoLaterBackup`, which failed without the fix.
