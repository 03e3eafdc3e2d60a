# SOS never left the reserve while the disk said that it had no room

**Found by** a tester, a model, with `never_leaves_reserve_while_avail_is_zero.py`. It came with [the saving of SOS inside the reserve](busy-filler-on-xfs.md), and was in no release.

**Symptom.** A node ran as root on ext4, which another of root's programs had filled. In 3 runs of 9 it gave up nearly all 2,000 of others' messages, and in two of those it still took no SOS of theirs. Three more lost about half. Why the runs differ was not traced.

**Cause.** `Drain` tried no write while the disk said that nothing was available. That leaves out the room which ext4 keeps for root.

**Fix.** Every fourth round it tries anyway. The script kept about 1,500 messages in 7 runs of 7.

**Test.** `TestSOSLeaveTheReserveOnADiskThatTakesWritesThoughItSaysItIsFull`.

**Cost.** On a busy btrfs, an SOS that comes during such a try waits for it.
