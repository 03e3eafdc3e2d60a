# A disk that filled as a segment was closed had every SOS refused

**Found by** a model tester, in 2 of 38 fills. Every sync failed beside 650 KB of claimed zeros, until a restart.

**Cause.** The node's look at the disk was up to a second old, so it closed the segment as on a roomy disk. The new claim then began after the open group, and took all the room that the group itself needed.

**Fix.** It looks at the disk just before it closes a segment, and a claim begins where the last sync ended.

**Test.** `TestSegmentThatIsClosedAsTheDiskFillsLeavesRoomForSOS`, `TestNewSegmentIsClaimedFromItsStart`.

**Cost.** For each segment, one more look at the disk, and zeros for its first group.

**Test today.** `TestDiskThatFillsAsASegmentClosesKeepsNoSOSOut`. The tests that are named above are gone.
