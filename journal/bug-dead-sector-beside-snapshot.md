# A dead sector in a long segment that a snapshot shared stopped all thinning

**Found by** a tester, a model, on real ext4: `cp -al`, one dead block, and a lower limit. The folder stayed over its limit and refused others' messages.

**Cause.** A split must first copy a shared file, and `vfs.Unshare` gives up at the first failed read. The same split was then tried once a second for ever, ahead of any other thinning.
Before [the copy came first](bug-split-beside-snapshot-fills-disk.md), each try left a piece instead.

**Fix.** The copy is a chore of its own, which reads as the copy of a piece does. So a sector that has failed for a minute becomes zeros, and counts as damage. The snapshot keeps its file.
My first version stored none of others' messages for that minute, as the next tester saw. Now the sound segments are thinned first, and the copy is tried again when nothing else is left.

**Test.** `TestLongSegmentWithADeadSectorIsCutDownBesideASnapshot`, `TestDeadSectorInALongSegmentBesideASnapshotHoldsNoOtherThinningUp`.

**Cost.** The segment keeps its room while the rest can meet the limit. If it cannot, the segment is copied 60 times before its sector counts as dead.
