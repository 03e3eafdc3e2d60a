# A power cut as a segment was closed passed for a second course

**Found by** `TestPowerCutAtEveryStepOfGivingUpSpace`, once [hand-overs were sealed at once](last-mark-damaged.md). An idle node's seal could do the same before.

**Cause.** The old file still had the seal that the new one begins with, and the new one's first write was torn. The two disagreed, so the new one and the memory were set aside, and a resume was asked for.

**Fix.** A last seal at the place where another segment begins is no part of the old one.

**Test.** `TestPowerCutAsASegmentIsClosedIsNoSecondCourse`. **Cost.** None.
