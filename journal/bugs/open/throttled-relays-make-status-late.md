# Throttled relays make status late

**Status.** Open: late

**For users.** Where a whole neighbourhood of phones has too little CPU for the traffic, status is late there and beyond it, and is refused everywhere too late to help. SOS are late there too.

**Tests.** `TestKnownBugNeighbourhoodOfThrottledRelaysMakesStatusLateAndRefused`.

**Notes.** With [rounds](../../design/slow-relays.md), 155 nodes across a valley keep up on three cores. On two they break Reach, SOS take 15 to 45 s, and a few take over 5 s to save. They report their room about 11 s after a surge, which is too late for what has been saved by then. A mesh of under 1,500 phones has no rounds. The simulator needs phones that SOS nearly fill, so it may not show the same cause. An SOS cannot pass status in the inbox.
