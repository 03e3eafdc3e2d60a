# An upgrade wrote into the snapshot that was taken before it

**Found by** a tester, a model: `cp -al` of a folder of format 1, on a disk that was 58% full. After the upgrade the old release refused that backup as too new.

**Cause.** A log of format 1 is one file. With no room for a copy, the start wrote the new header into the shared one.

**Fix.** That header stays while the file is shared. `format` alone turns older programs away, and [one old header no longer shows a restore](unread-header-taken-for-restore.md). The start closes so long a segment at once, so no message goes into it.

**Test.** `TestUpgradeWithNoRoomForASecondLogLeavesASnapshotAsItWas`. In the tester's script the old release now opens the snapshot with all 15,050 messages.

**Cost.** None. As with any shared last segment, a disk with no room for a new one still has records added to the snapshot's.

**Later.** Another tester, a model, found that on a disk with no free block `format` was still changed in place. The upgrade now waits for room to copy that file, and the node stores nothing meanwhile (`TestUpgradeWithNoRoomLeavesASnapshotItsHeaders`).

**Test today.** `TestANodeSendsBesideASnapshotThatLeavesNoRoomToConvert`. The tests that are named above are gone.
