# Stopping news after a restore ticked a life in danger

**Found by** a model, by reading. It then repeated in a browser.

**Cause.** News repeats an all-clear that a restore has lost, and stopping any all-clear ticked the box again. **Fix.** Only stopping the letter for which she unticked it does.

**Test.** `TestStoppingNewsAfterARestoreTicksNoDanger`. **Cost.** None.
