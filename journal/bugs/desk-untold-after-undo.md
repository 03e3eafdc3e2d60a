# After one undo, a desk was never told that the call had reopened

**Found by** a model tester. The desk ended an exercise and undid that. Later the spare closed the call, the caller said that it was real, and no browser of the desk alerted.

**Cause.** The page left out calls that its reader had reopened, however long ago.

**Fix.** That holds only until the next close.

**Test.** `TestDeskIsToldOfAReopeningAfterAnEarlierUndo`. **Cost.** None.
