# A block with an "Area:" paragraph of the sender's outlived its Cancel

**Found by** a model tester. After the Cancel for Mill Lane, phones still showed "Leave Mill Lane now", with exit code 0. This came with [a fix](cap-other-branch-ends-order.md).

**Cause.** A block went only if every paragraph with that label was empty, and "Area: all homes north of the bridge" never would be.

**Fix.** Such a paragraph keeps its block only if it still names one of the notice's own areas.

**Test.** `TestSequencesComeToTheSameInAnyOrder`, the row on prose with such a label. **Cost.** None.

**Test today.** `TestASendersOwnAreaParagraphKeepsNoOrderStanding`. The tests that are named above are gone.
