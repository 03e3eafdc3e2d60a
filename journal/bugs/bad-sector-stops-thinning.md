# One bad sector in an old segment stopped all thinning

**Found by** a model tester, with a file system of its own that fails one sector.

**How it showed.** A full desk of 10 MB took 50 messages a second. With a sector that hung, 1,329 of 1,500 new SOS never showed, and own SOS got no answer after 50 s. With EIO, 298 were 30 to 60 s late.

**Cause.** There is one chore at a time. A round read its victim with no bound on the wait, or was thrown away 60 times, and the plan always chose the same victim.

**Fix.** `shun.go`. A chore waits 5 s for a read and does not repeat one. A segment that fails is *bad*: plans and splits leave it out, and its failed place is tried in each round of upkeep.
If over a quarter of the folder is bad, thinning first waits 30 s, so that a short outage does not cost the newest messages in the place of the oldest.

**What went wrong on the way.** After a limit was lowered, a long segment with a dead sector was never split, so it kept all the room and new messages were given up at once.
One that is over four times the usual size is now split all the same, which holds thinning up for a minute as before (`TestLongSegmentWithADeadSectorIsCutDownToALowerLimit`).

**Tests.** `TestDeadSectorInTheOldestSegmentStopsNoThinning`, `TestHungSectorInTheOldestSegmentStopsNoThinning`. In the tester's script no SOS of 800 was late, and none of 398 own was refused, with either fault. One run each.

**Cost.** A segment with a dead sector stays as it is, which is about 1/64 of the limit.

**Left.** A hung read of the memory, in a merge, still holds the other chores up.

**Test today.** `TestUnreadableFilesStopNeitherDeletionNorAnSOS`. The tests that are named above are gone.
