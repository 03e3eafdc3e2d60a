# On a full btrfs disk, a node with anything to note did not start

**Found by** a model tester, on a real file system: after a damaged record, a backup unpacked over the folder, or an upgrade from format 1. With none of those it started and relayed.

**Cause.** `recoverLog` and `writeHeaders` took a write in place to need no room, and ended the start if it failed. A running node outlasts that.

**Fix.** The start goes on as a running node does. A failed sync forgets its writes, so what the start found is written again at the head of each group, until one is synced. Otherwise the inbox would
open after a restore without asking. Headers that could not be written come before any group. The files that show a restore stay until it is noted.

**Test.** `full_start_test.go` has damage, a tear, a restore and an upgrade, each with writes that fail and with syncs that do. On a real btrfs disk, `5668655` did not start after
damage, a restore or an upgrade. This version relayed an SOS in each case, and saved again once there was room.

**Cost.** After a restore onto such a disk, messages that were saved since the backup return only at the next start with room, or from a neighbour. The application is then asked once more.

**Checked** with 500 stories on the fake disk, of power cuts, restores and damage before starts with no room. In 479 no own message was lost and none was handed over twice. The other 21 did not start.

**Left.** Those were restores. Over a folder that has thinned since, a start may have to copy part of a thinned segment, which needs room on any file system (`TestRestoreOverAThinnedFolderStartsOnAFullDisk`).
Not attempted. To set that segment aside instead would count its stretch as damage for good. A segment that stands for only part of its file is left to try.
