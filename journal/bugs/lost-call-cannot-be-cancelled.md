# A resident could not cancel a call that her shelter had lost

**Found by** a model tester. It was the cost of [an earlier fix](restored-shelter-forbids-update.md).

**How it showed.** After a restore her card went, and a cancel got 403. Unless she was still there when the call came back, crews kept it open.

**Cause.** The node let a guest end only a call that it held, and the page showed only such calls.

**Fix.** The node saves her end of a call that it lacks as a cancel, which readers count only if key and device are the caller's. Her "resolved" becomes one too, since from anyone else it would be a claim.
The page keeps a lost call, with a button to cancel it.

**What has no fix.** After a wipe the key that made the call is gone. The page says so, and the desk can close it.

**Test.** `TestResidentCancelsACallThatHerShelterHasLost`, `TestAResidentsEndOfACallThatTheNodeHasLostIsSavedAsACancel`.

**Cost.** Crews read "cancelled" where she said that help had come. The browser stores 200 letters of each of its open calls.
