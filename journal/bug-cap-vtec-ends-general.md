# A VTEC Update for one area withdrew a block that named none

**Found by** a model tester. [That block was spared](bug-cap-block-with-no-area.md) by a Cancel, but an Update with a `CAN` code ended it, with exit code 0.

**Cause.** Every Update counted as a new edition of the whole, though one with a VTEC code speaks only for its areas.

**Fix.** It counts so only if it has such a block of its own. Otherwise the block stands, and the command fails and says why.

**Test.** `TestAVTECUpdateForOneAreaLeavesABlockWithNone`. **Cost.** That block must be withdrawn by hand.
