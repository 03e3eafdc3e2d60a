# A narrow path with a round trip of 2.7 s or more took minutes to link

**Found by** a model tester, on real nodes with an MTU of 600 and silent drops: an SOS took 107 and 147 s.

**Cause.** The first probe waited 2 s and two round trips, which is longer than the 7 to 8 s that a dial lasts with no answer. So the attempt with small segments was seldom made.

**Fix.** A probe waits at most 6.9 s, and the dial's time begins again for the next attempt. At 2.7 and 2.9 s the first SOS now crosses 34 to 37 s after the start (three runs).

**Test.** `TestProbeAfterASlowConnectionLeavesTimeForTheNextAttempt`, which delays a connection by a full listening queue.

**Cost.** On such a path, a dial to a node that connects and then stalls holds its slot for a second attempt.
