# A hub with more dependants than slots is late at round trips of 2 s and more (open)

**Found by** a model tester, on real nodes. With four slots, six to eight dependants and one message a second, SOS took up to 47 s. With a slot for each, or at 1.2 s, all were on time.

**Cause.** A dial takes about five round trips, and holds its slot meanwhile. A message needs one turn to reach the hub and another to leave it, so at 2.8 s the two dials alone take 28 s.

**What failed.** Turns of 2 or 16 round trips, in place of 8, left the simulated world as late as it was: 315 and 304 misses, against 304. A shorter dial would need a new handshake.

**Test.** `TestKnownBugHubOnALongPathIsLate`. A `--max-links` that gives each dependant a slot avoids it.
