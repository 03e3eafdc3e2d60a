# A follower could get a restored message twice

**Found by** the store's model, in seed 6001740, once a restart of followers no longer excused everything.

**Cause.** A message came back from one file, was given up for room, and came back again from another. Followers start over only once in a start.

**Fix.** Only what was given up before the start comes again.

**Test.** `TestRestoreBringsNothingBackThatFollowersMayHaveHadSinceItsStart`.
