# Plain restarts after a restore made followers start over

**Found by** a model tester (`restart_after_restore_restarts_followers`): 5 of 6 restarts did.

**Cause.** The sign of a restore stays until a run has lasted five seconds and has finished its audits. Each start until then took the same old files for newly returned.

**Fix.** A start that has given them their places, and has written its head, notes that in the sign. The sign still stays, for the audits.

**Test.** `TestPlainRestartsAfterARestoreKeepFollowersCursors`, which failed before.
