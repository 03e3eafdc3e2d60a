# A snapshot of hard links made a full node give up most of its history

**Found by** a model tester. On a disk of 200 MB the node went from 56,315 SOS to 9,207.

**Cause.** The limit is the folder's bytes and the disk's free ones. Thinning a file that the snapshot shares frees nothing, so each round lowered the limit.

**Fix.** Where the disk sets the limit and the folder is near its target, `snapshot.go` leaves shared segments as they are, and out of both its size and its limit. New messages get the room in which the
fall would have ended. On 130 MB a real node went from 28,910 SOS to 39,591, where `e3c66b8` went to 10,955.

**Wrong guess.** Counting those bytes as free only delays the fall, until the node has used up the room that it leaves to others.

**What went wrong on the way.** Own status was bounded by the limit with the shared segments, and so took the room of SOS, as a model tester showed. The second copies were bounded by the limit without them, and so were dropped at once.
They now give way only to what cannot be thinned.

**Test.** `TestSnapshotOfHardLinksLeavesTheSecondCopies`, `TestOwnStatusBesideASnapshotLeavesRoomForSOS`, `TestSnapshotOfHardLinksLeavesAFullNodeItsHistory`, `TestSnapshotOfHardLinksDoesNotRaiseMaxBytes`.

**Cost.** While there is a snapshot, such a node keeps old messages and thins newer ones, and looks at each segment's links once a second. Own status stops at five eighths of the room that is left.

**Limit.** The index and the memory are changed in place or rewritten, so beside a snapshot they take their room twice. Where that leaves new messages under a sixteenth of the rest, the disk
cannot hold both, and the node thins as before.

This fix [had own status refused early](snapshot-refuses-status.md).

**Test today.** `TestSnapshotOrCloneLeavesAFullNodeItsHistory`. The tests that are named above are gone.
