# A crew's `resolved` of one duplicate stayed on the others after a split

**Found by** a model tester, from reading. The row was untaken again, but a second duplicate's caller was still shown as helped.

**Cause.** Only the main call was told that the word came from a duplicate, and that one had [been parted](split-leaves-the-rows-words.md).

**Fix.** So is each other call that is not under it. To spare the radio, `parted` goes only to those that the desk sees as resolved.

**Test.** `TestPartingLeavesNoOtherDuplicateResolvedThatNobodyWentTo`, which failed without it. **Cost.** One message for each.
