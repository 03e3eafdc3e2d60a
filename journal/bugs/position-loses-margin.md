# A coarse position went out as an exact one

**Found by** model testers. A space after a fix that was good to 3 km took its margin away, and renewed its time. The `u` of a `geo:` link was never read.

**Cause.** Each keystroke counted as a new position.

**Fix.** The draft remembers which place its time and margin are of, and they stay until she types another. A link's margin goes along.

**Test.** `TestCoarsePositionKeepsItsMargin`. **Cost.** None.
