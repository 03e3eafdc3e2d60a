# A disk that another program filled once could stop thinning for good (gone with its design)

**Found by** a tester, a model, with default settings on real ext4 and XFS: a relay with 42 MB, one `dd`, and 200 messages a second. In 7 runs of 18 it stayed over its limit of 32 MB
with nothing free, and refused every SOS and the inbox from then on. `a28b1ab` does the same.

**Cause.** Thinning needs a little room to begin, and three things kept that from it.

1. A folder that is over its limit goes on storing others' messages while it thins. They took each free block, and then the log's claim, whose reserve shrinks with what is left.
2. Each round makes a checkpoint due, which wrote up to 1.5 MB of the index into the room just freed.
3. Half of the claim is lent to thinning only when nothing is free. A few free blocks prevented that, and were too few for a round.

**Fix.** While the folder is over its limit and under 2 MiB and 1/32 of its size are free (`squeezed`), others' messages are relayed from memory, and checkpoints wait.
The loan is also made when a chore has failed for want of room, with under 256 KiB free.

The tester's script, on real disks with 0 to 300 KB left:

| build | runs that stayed over the limit |
| --- | --- |
| before | 6 of 8 |
| without the first part | 2 of 4 |
| without the second | 1 of 9 |
| without the third | 2 of 9 |
| with all | 0 of 9, and 0 of 10 with a narrower rule for the loan |

**Test.** `TestDiskThatAnotherProgramFillsOnce`.

**Cost.** For the second or two that this lasts, others' messages reach history late, and the node says `catching_up`. A program that goes on filling the disk can take the loan in a few more cases.

**Left.** The tester's other script adds bursts of 200 SOS and 40 of the node's own each second. On ext4, XFS and tmpfs the node got stuck in 1 run of 11, on a machine under great load, against 2 of 6 before.
It had given up two messages, and had nothing free. That was not traced. On btrfs both builds were stuck in their one run, since zeros claim nothing there, and so there is nothing to lend.
Whatever takes the loan before a round has ended leaves the node like that until room is made on the disk (`TestKnownBugFilledDiskIsNeverThinnedOnceItsLoanIsLost`). A thinning that needs no room would end it, and was not built.

**Test today.** `TestDiskThatAnotherProgramFillsKeepsNoSOSOut`. The tests that are named above are gone.
