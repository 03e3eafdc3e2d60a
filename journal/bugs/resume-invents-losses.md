# After a resume, all that was ever given up was said to be missed

**Found by** two model testers. The application had every message, and was told of 2,302.

**Cause.** The cursor goes back to the start, and every gap was counted.

**Fix.** The store keeps a count of the listed ids that are given up after the mark, and takes it off.

**Test.** `TestResumeCountsAsGivenUpOnlyWhatTheApplicationLacks`.

**What went wrong on the way.** The thinning that makes room for the list gave up 329 more, after they were counted.

**Cost.** A new kind of record. An id that the node has forgotten is still counted.
