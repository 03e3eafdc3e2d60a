# Calls that came back just before a restart never reached the feed

**Found by** a model tester (`feed_misses_acts_after_full_disk`). An export kept a reopened call closed, and missed a cancel and a LIFE.

**Cause.** [Their return](follower-misses-what-comes-back.md) was noted only in an index that was in memory.

**Fix.** A fresh index tells such a message by its arrival, which is later than that of messages after it. Followers that last asked before then are given its call again. A first try went by the index's list of clock setbacks alone, and missed the script's gap of 2 s.

**Test.** `TestAFollowerHearsOfWhatCameBackJustBeforeARestart`.

**What is left.** Nothing wakes a long poll for a return, so its follower hears up to one poll late.
