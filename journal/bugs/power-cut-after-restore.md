# A power cut just after a restore left its files to root

A tester, which was a model, found it at `8177236a` with the script `power_cut_after_restore_locks_service_out`. The service could not start.

**Cause.** The same as in [the restore that was cut short](restore-locks-service-out.md).

**Fix.** See there.

**Test.** `TestRootLeavesEveryFileToTheFoldersOwnerAfterARestoreThatWasCutShort`, which failed without the fix. The script now passes.
