# SOS never left the reserve while the disk said that it had no room

**Found by** a tester, a model, with `never_leaves_reserve_while_avail_is_zero.py`. It came with [the saving of SOS inside the reserve](busy-filler-on-xfs.md), and was in no release.

**Symptom.** A node ran as root on ext4, which another of root's programs had filled. It gave up all 2,000 of others' messages, and still took no SOS of theirs. That showed in 2 runs of 5. Why not in the others was not traced.

**Cause.** `Drain` tried no write while the disk said that nothing was available. That leaves out the room which ext4 keeps for root.

**Fix.** Every fourth round it tries anyway. The script kept about 1,500 messages in 3 runs of 3.

**Test.** `TestSOSLeaveTheReserveOnADiskThatTakesWritesThoughItSaysItIsFull`.

**Cost.** On a busy btrfs, an SOS that comes during such a try waits for it.
