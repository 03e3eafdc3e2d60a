# Failed syncs void receipts and cursors

**Status.** Open: disk

**For users.** After several starts on a disk whose syncs fail, the inbox can refuse a good receipt, and readers of history can have to start over. Resume the inbox, and replace the disk.

**Tests.** `TestKnownBugReceiptIsRefusedAfterStartsWhoseSyncsFail`, `TestKnownBugCursorIsRefusedAfterAFailedSyncAKillAndAPowerCut`.

**Notes.** After several starts on a disk whose syncs fail, the inbox can refuse a good receipt, and history a good cursor. [Pinned lives](../../design/store-model.md#lives-after-the-release).
