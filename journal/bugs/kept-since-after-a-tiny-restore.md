# After a restore into a tiny folder, `kept_since` claimed messages that had had no room

**Found by** the store's model, in seed 45 of the lives with real restores, once [the sums were corrected](sums-after-unpacking.md).

**How it showed.** Another's SOS was gone, and was later than the time from which the node said that it had every SOS.

**Cause.** Own messages took 72 KB and keys 30 KB of a limit of 100 KB, so the loss itself was forced. But `adopt` left messages out without moving that time, and so did the deletion of another history's file for an SOS.
The guess that corrections had held up a merge, and so taken the room, was wrong.

**Fix.** Both move it. Clocks that are far ahead of the file's others are left out, as for any other file. In `adopt` the file stays until a seal has the new time.

**Tests.** `TestKeptSinceAllowsForWhatARestoreHadNoRoomFor` and `TestKeptSinceAllowsForAForeignFileThatHasGoneForAnSOS`.

**Cost.** For a file that goes for an SOS, the time may be later than it need be.
