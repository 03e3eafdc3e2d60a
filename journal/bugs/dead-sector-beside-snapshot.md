# A dead sector in a long segment that a snapshot shared stopped all thinning

**Found by** a tester, a model, on real ext4: `cp -al`, one dead block, and a lower limit. The folder stayed over its limit and refused others' messages.

**Cause.** A split must first copy a shared file, and `vfs.Unshare` gives up at the first failed read. The same split was then tried once a second for ever, ahead of any other thinning.
Before [the copy came first](split-beside-snapshot-fills-disk.md), each try left a piece instead.

**Fix.** The copy is a chore of its own, which reads as the copy of a piece does. So a sector that has failed for a minute becomes zeros, and counts as damage. The snapshot keeps its file.

**Test.** `TestLongSegmentWithADeadSectorIsCutDownBesideASnapshot`.

**Cost.** The segment is copied up to 60 times before its sector counts as dead.

**Left.** For that minute nothing is thinned, so a full node relays others' messages from memory, says `disk_refusing`, and fetches them afterwards (`TestKnownBugDeadSectorInALongSegmentBesideASnapshotHoldsOtherThinningUp`).
`a28b1ab` stored them at once, and stayed over its limit.

**An attempt that failed.** I thinned the sound segments first, and tried the copy only when nothing else was left. A tester found that worse, and it was undone. Where the long segment took most of the limit,
each new message was thinned first, and each such round began the count of failures anew. The node kept its 3,900 oldest messages and 0 to 65 of each 300 new SOS
(`TestLongSegmentWithADeadSectorBesideASnapshotDoesNotKeepMostOfTheLimit`).

**A second attempt that failed.** I counted failures for each segment, tried the copy once a second, and thinned the sound segments in between, but only where the long one took at most half of the limit.
That ended the wait, and the test above showed no bug. But the room that it freed was that of newer messages, which were then gone for good. It was run on the fake disk only, and not kept.

| 2 MiB, 2,000 messages in the long segment, then 30 a second for 80 s | most that waited | kept of the latest 3,500 | of the oldest 2,000 |
| --- | --- | --- | --- |
| as it is | 1,579, and all were stored later | 3,421 | 508 |
| the attempt | 0 | 1,875 | 1,988 |

While the oldest segment cannot be thinned, a full node must put new messages off or give up newer ones in its place. Only the first can be made good.

**Test today.** `TestFullNodeGoesOnBesideASnapshotWithADeadSectorOrAQuota`. The tests that are named above are gone.
