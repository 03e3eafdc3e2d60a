# Throttled relays make status late

**Status.** Open: late

**For users.** Where a whole neighbourhood of phones is short of CPU, status is late there and beyond it, and refused everywhere. SOS are late there too. That broke reach on 40,000 real processes.

**Tests.** `TestKnownBugNeighbourhoodOfThrottledRelaysMakesStatusLateAndRefused`.

**Notes.** [A neighbourhood of throttled relays](../../design/full-size-gathering.md) makes status late there and beyond it, and has some refused everywhere. Two such machines of 256 broke Reach, and 13% of status was refused. With under a third of the CPU that it would use, SOS are 20 s late too. The simulator needs phones that SOS nearly fill, so it may not show the same cause. [Such relays](../../design/busy-machines.md) cannot check 200 a second, and an SOS cannot pass status in the inbox.
