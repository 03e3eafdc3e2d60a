# Phones of an earlier release stalled a search beyond a relay

**Found by** a model tester. With five of them on a forgetful relay, a boat's SOS took 103 s.

**Cause.** The relay offered them as ways on, and each cost a 10 s timeout.

**Fix.** It offers only links that have shown that they answer.

**Test.** `TestTourLeavesOutNeighboursThatWouldIgnoreIt`.

**Cost.** Two bytes at the start of a link. A boat that itself runs the earlier release is still not searched through a forgetful relay.

**Test today.** None, since its cause has gone with its design: tours are gone, and a call is put only to links that take calls. The tests that are named above are gone.
