# A node never thinned on a disk with no free byte

**Found by** a model tester, as a lead. On the fake disk the node then refused every message for good. Two real nodes of `e3c66b8` on a full tmpfs did recover, so it has not been shown on a real disk.

**Cause.** Thinning begins with a draft, and had no room for one. A small folder did not even try: its limit counted the room kept for checkpoints as disk that it had, so it seemed to be under its target.

**Fix.** With nothing free, the log lets half of its claim go. It does so once, in case another program takes that too. The limit leaves out the room for checkpoints.

**What went wrong on the way.** The loan itself showed as free space, and so allowed the next. A model tester's program that kept the disk full took the claim down to 1.5 KB. There is now one loan until the disk has had room again,
and none from a claim under 256 KiB, or where own messages are most of the folder.

**Test.** `TestFolderIsThinnedOnADiskWithNoFreeByte`, `TestClaimIsLentOnlyOnce`.

**Cost.** If another program does take it, SOS have half as much room. A limit that the disk sets is lower by that room: about 2 MB, or 1% of a large folder.

**Test today.** `TestDiskThatAnotherProgramFillsKeepsNoSOSOut` and `TestOnlyLogOfADiskThatFillsMakesWayForSOS`. The tests that are named above are gone.
