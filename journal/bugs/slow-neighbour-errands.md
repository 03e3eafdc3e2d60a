# One slow neighbour paced all errands

**Found by** a model tester. With a 250 kbit/s phone on a small relay, the town got a boat's SOS at 256 in 10 s.

**Cause.** Errands waited for the longest queue of any link.

**Fix.** A key is fetched when one of the links that want it has room. The others wait for a later pass. The town had all 8,000 in 17 s.

**Test.** `TestSlowNeighbourDoesNotPaceTheErrandsOfAnother`: 234 of 2,000 without the fix.

**Cost.** What the slow phone wants is fetched a second time for it.

**Test today.** `TestSlowCallerDoesNotPaceAnother`. The tests that are named above are gone.
