# A merge of the memory that had no room stopped all thinning

**Found by** me, a model, on the fake disk, while trying [snapshots that are taken in turn](snapshots-refuse-sos.md). After they had all been removed, the node still refused
every message and its own SOS, with 200 to 400 KB free. It was not shown on a real disk.

**Cause.** A merge goes before thinning, and one that fails ends the chores for that second. A merge frees nothing, so it was due, and failed, for ever.

**Fix.** After a merge has failed for want of room, thinning has the next turn. In four such stories the node then always recovered, where it had in two.

**Test.** `TestMergeWithNoRoomStopsNoThinning`.

**Cost.** Until the merge has room, there is one round of thinning a second.

**Test today.** `TestHungMergeStopsNoDeletion`, only in part: its merge never ends, where this one lacked room. The tests that are named above are gone.
