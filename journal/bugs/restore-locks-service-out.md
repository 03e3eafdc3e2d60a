# A restore that was cut short left its files to root

A tester, which was a model, found it at `8177236a` with the script `rerun_restore_locks_service_out`. The second run exited 0, and the service could not start.

**Cause.** Owners were changed last, with no sync. The second run took the owner from `identity`, which was root's by then.

**Fix.** Each file gets its owner before its sync and its name. The owner is that of `identity` or else of the folder, and whatever an earlier run left to root is mended first.

**Test.** `TestRootLeavesEveryFileToTheFoldersOwnerAfterARestoreThatWasCutShort`, which failed without the fix. The script now passes.
