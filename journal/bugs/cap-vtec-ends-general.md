# A VTEC Update for one area withdrew a block that named none

**Found by** a model tester. [That block was spared](cap-block-with-no-area.md) by a Cancel, but an Update with a `CAN` code ended it, with exit code 0.

**Cause.** Every Update counted as a new edition of the whole, though one with a VTEC code speaks only for its areas.

**Fix.** One whose codes all say that their events are over counts as a Cancel does: the block stands, and the command fails and says why.

**Tried first.** Sparing the block from every VTEC Update that had none of its own. A model tester showed that an ordinary `CON` then left an outdated translation beside the new order.

**Test.** `TestAVTECUpdateForOneAreaLeavesABlockWithNone`. **Cost.** That block must be withdrawn by hand.

**Test today.** `TestAnEndSparesWhatItDoesNotNameOrSaysSo`, which was not seen to fail. The tests that are named above are gone.
