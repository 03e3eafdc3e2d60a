# A duplicate that was moved left its old row said to be resolved

**Found by** a model tester (`moved_duplicate_leaves_main_resolved`).

**Cause.** Only a split undid a join, and a second join did not.

**Fix.** A join into another call [counts as a split](split-leaves-the-rows-words.md).

**Test.** `TestPartingLeavesNoHouseResolvedThatNobodyWentTo`, which failed without it. **Cost.** One message more.
