# An SOS on a disk that was full for two seconds cost history

**Found by** a model tester (`one_sos_on_a_briefly_full_disk_costs_history`). The reserve took the SOS, yet up to a third of the node's messages went.

**Cause.** Each refused write, even one that the reserve then took, asked for the folder to grow no further. That did not wait the four seconds that the limit does.

**Fix.** It waits for the same time, while the reserve is half full and the owner's write has not failed.

**Test.** `TestSOSOnADiskThatIsFullForAMomentCostsNoMessage`.

**What that showed.** `TestDiskThatAnotherProgramFillsKeepsNoSOSOut` then had others' messages refused behind a quota. Segments kept the size for 32 MB under a limit of 1.6 MB, so the open one took all the room. They now close at a sixteenth of the present limit.

**Cost.** SOS take more of the reserve in those seconds.
