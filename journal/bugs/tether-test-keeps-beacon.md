# A test of the drill's radio raced now and then

**Found by** a run of CI: the race detector failed `TestEventsSurviveAnySplit`. With 40 processes at once, 11 of 400 failed.

**Cause.** The test's. An event's slices are valid only while it is delivered. The test copied the frame but not a caller's beacon, and compared that while the radio reused its buffer.

**Fix.** It copies both, and checks what it did before. None of 400 failed.

**Cost.** None.
