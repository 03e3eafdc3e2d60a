# `kept_since` hid live status that went with a backlog

**Found by** a model tester. A full newcomer lacked up to 946 of the newest status, and said that it had all since the start of its backlog.

**Cause.** Keys that were given up counted only as far as the middle of the whole segments, as if any later one were from a fast clock. But [only an SOS stays for being new](new-status-costs-sos.md).

**Fix.** They count up to the time by which the thinned segments had arrived. No right clock is later than that.

**Wrong guess.** With the present as the bound, one phone that is some hours ahead would have every node say that it keeps nothing.

**Test.** `TestLiveStatusThatGoesWithABacklogMovesTheTimeThatStatsGives`. **Cost.** None.
