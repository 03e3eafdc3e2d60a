# A small folder stays over its limit

**Status.** Open: disk

**For users.** A small folder can stay far over its `--max-bytes` for minutes after a large backup is unpacked over it. Leave some room.

**Tests.** `TestKnownBugSmallFolderStaysOverItsLimitWhileItTakesInALargeHistory`.

**Notes.** A small folder can stay far over its limit for minutes while it takes in a large history that was unpacked over it. [A pinned life](../../design/store-model.md#lives-after-the-release). It may be only the model's pace.
