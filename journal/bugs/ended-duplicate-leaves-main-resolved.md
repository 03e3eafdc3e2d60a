# The split of an ended duplicate left the other house said to be resolved

**Found by** a model tester (`split_of_ended_duplicate_leaves_main_resolved`).

**Cause.** `parted` went only to a main call in the same state.

**Fix.** It [goes by the joins](split-leaves-the-rows-words.md).

**Test.** `TestPartingLeavesNoHouseResolvedThatNobodyWentTo`, which failed without it. **Cost.** One message more.
