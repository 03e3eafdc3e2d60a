# Beside a snapshot of hard links, own status was refused early

**Found by** a model tester. It came with [the fix for a snapshot's spiral](snapshot-spiral.md).

**Cause.** That fix leaves shared segments out of the limit, but all own messages were still held to five eighths of it, those in shared segments too. The same
total was taken from the room of the memory and of standing orders.

**Fix.** Whatever is compared with that limit now counts only the own messages outside the shared segments. Upkeep reads each other segment once for that, and until then it counts as all own.
Those are the segments since the snapshot, so there are none at first. All own messages are still held to five eighths of the whole folder.

**Wrong guess.** To take an unread segment's own messages as its size left out their entries in the index, and cost SOS some room in `TestOwnStatusBesideASnapshotLeavesRoomForSOS`.

**Test.** `TestSnapshotOfHardLinksLeavesRoomForOwnStatus`, also after the room has filled and the node has restarted.

**Cost.** Beside a snapshot on a full disk, each new segment is read once more, at about 8 MiB a second. After a restart there, own status can be refused until that is done.

**Test today.** `TestSnapshotsOfHardLinksKeepNothingOutWhileTheDiskHasRoom`, only in part: it does not fill the room for own status. The tests that are named above are gone.
