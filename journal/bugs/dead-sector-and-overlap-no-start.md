# One dead sector in a segment that overlapped another kept a node from ever starting

**Found by** a tester, a model, on real ext4. A node was killed while it split a long segment, or a running copy was unpacked over its folder. The dead block was megabytes from the part that the two files shared.
The error advised moving the file away, which after an upgrade is most of history.

**Cause.** `findEnds` and `mayBeOneCourse` walk a segment from its start, and took any failed read to leave their answer in doubt.

**Fix.** Only a failure after the last record, or in the stretch that is compared, does so. And a piece that has zeros just where its source cannot be read agrees with it, since that is what a split writes for a dead sector.

**Test.** `TestDeadSectorInASegmentThatWasBeingSplitStopsNoStart`. The tester's three scripts pass.

**Cost.** None. A start is still refused if a shared part cannot be read and may differ.

**Test today.** `TestNoUnreadableFileStopsAStartOrCostsASavedMessage`, only in part: its segments do not overlap. The tests that are named above are gone.
