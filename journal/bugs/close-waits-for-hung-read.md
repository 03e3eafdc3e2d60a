# On FUSE, closing a segment held the node's lock while a read of it hung

**Found by** the model that mended [thinning beside a bad sector](bad-sector-stops-thinning.md), with a tester's script of random read faults. An SOS took 9 s.

**Cause.** Go polls the files of FUSE, and `Close` on a polled file waits for every call that is under way. Thinning closes the old segment under the lock. Four stacks of four showed that.

**Fix.** Files are put into blocking mode as they are opened.

**Test.** vfs `TestCloseDoesNotWaitForACallThatHangs`.

**Cost.** None.

**Left.** By Go's source, `Close` always waits on Windows. That was not run.
