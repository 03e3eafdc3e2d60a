# Beside a snapshot, splitting a long segment filled the disk

**Found by** a tester, a model: `cp -al`, then an upgrade from format 1, on a disk that was 58% full. Within 20 s the node had taken all the free space. It stored no new SOS of others, sometimes refused its own, and stayed so after the snapshot was removed.

**Causes.**
- A split named its piece, and then cut the long file. That needs a copy of a shared file, and failed. Nothing undid the piece, so each try left one more.
- The segment should have been spared. But a snapshot was noticed by `format`, which an upgrade replaces.

**Fix.** The copy is made first, and a segment for whose copy there is no room is left whole. A shared `identity` shows a snapshot too.

**Tests.** `TestUpgradeBesideASnapshotKeepsLaterMessagesInTheRoomThatIsLeft` and `TestLongSegmentThatASnapshotSharesIsSplitOnlyOnceThereIsRoom`. The tester's first script passes.

**Left.** Its second, which also lowers `--max-bytes` below that segment, still reports a fault: the folder cannot meet that limit, so the node relays others' messages from memory and says `disk_refusing`.
It now takes its own SOS, keeps the free space, and recovers by itself once the snapshot is gone.

**Cost.** One `lstat` for each outsize segment in a round.

**Test today.** `TestANodeSendsBesideASnapshotThatLeavesNoRoomToConvert`, only in part: it has the upgrade, but no lowered limit. The tests that are named above are gone.
