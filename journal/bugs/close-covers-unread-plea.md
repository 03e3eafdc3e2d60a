# A close covered a plea that the desk never had

**Found by** a model tester, with `close_covers_unread_plea`. "We are sinking" stayed closed behind 40 positions.

**Cause and fix.** What an end had not read was a mask of 32 bits, and anything older passed for read. Gaps are now exact. They go as the mask where that is exact, and else as ranges, which earlier releases take for an unseen run.

**Test.** `TestACloseCoversJustThePleasThatItsDeskHeld`, a seeded model with long runs, starts, restores and retries, and `TestAnUpdateFarBackIsCountedAsMissing`. **Cost.** A desk that has given up old words cannot close the call where they are still held. A close by an earlier release lists no far gaps, and still covers them.
