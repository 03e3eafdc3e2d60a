# A split left two calls in one row

**Found by** a model tester (`split_of_a_ring_leaves_one_row`).

**Cause.** Two cut-off desks had joined a pair, each the other way round. The split undid one join, and the other then showed.

**Fix.** The head of the ring is split too.

**Test.** `TestPartingOpensARingThatTwoDesksMade`, which failed without it. **Cost.** One message more.
