# On a full btrfs disk, a node with anything to note did not start

**Found by** a model tester, on a real file system: after a damaged record, a backup unpacked over the folder, or an upgrade from format 1. With none of those it started and relayed.

**Cause.** `recoverLog` and `writeHeaders` took a write in place to need no room, and ended the start if it failed. A running node outlasts that.

**Fix.** The start goes on as a running node does. A failed sync forgets its writes, so what the start found is written again at the head of each group, until one is synced. Otherwise the inbox would
open after a restore without asking. Headers that could not be written come before any group. The files that show a restore stay until it is noted.

**Test.** `full_start_test.go` has damage, a tear, a restore and an upgrade, each with writes that fail and with syncs that do. On a real btrfs disk, `5668655` did not start after
damage, a restore or an upgrade. This version relayed an SOS in each case, and saved again once there was room.

**Cost.** After a restore onto such a disk, messages that were saved since the backup return only at the next start with room, or from a neighbour. The application is then asked once more.

**Checked** with 500 stories on the fake disk, of power cuts, restores and damage before starts with no room. In 479 no own message was lost and none was handed over twice. The other 21 did not start.

## Restores

Those 21 were restores. A start renames the files that are no part of the log, and over a folder that has thinned since it copies part of a thinned segment. That needs room on any file system, and a full btrfs refuses even the renames.
A later tester, also a model, met that with a folder that had never thinned.

**Fix.** A change that the disk refuses while a start puts the folder in order waits in memory (`vfs.Backlog`). The folder reads as if it had been made, and takes no other change. Each sync begins by trying those again, in order.
So the disk passes only through states that a crash in a start could leave already, and the code that places files is as it was. A start that is refused nothing never uses it.
I did not build the segment that stands for part of its file, which an earlier note proposed: it would have left the renames.
My first version ended too soon, since fitting the memory to the log renames files too. A memory that cannot be rewritten is set aside, so one of up to 64 MiB has its new edition wait as well.

**Test.** `TestRestoreOverAThinnedFolderStartsOnAFullDisk`, `TestPowerCutWhileARestoredFolderIsPutInOrderLate`, `TestSegmentThatCannotBeCutStopsNoStart`. The tester's three stories on a real btrfs disk pass.

**Cost.** Until there is room such a node refuses sends and hands nothing over, and it cannot thin to make that room. The copied parts stay in memory.

**Test today.** `TestNodeStartsOnADiskThatTakesNoWritesAndSavesOnceItDoes`, only in part: its disk is a fake one, and not btrfs. The tests that are named above are gone.
