# A log in memory kept the next from making way for an SOS

**Found by** the store's model, in seed 8004344 at `a6a5de3c`.

**Cause.** Only one row of logs could be in memory. If later SOS or another program took the room for its keys, the next SOS was refused, though other logs could have gone.

**Fix.** Another row may follow. The sign stays until all are sealed.

**Test.** `TestSecondLogMakesWayForAnSOSWhileTheFirstHasNoRoomForItsKeys`.

**Cost.** A stop at that moment has more to fetch again.
