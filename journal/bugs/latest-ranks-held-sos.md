# `/v1/latest` ranks as newest an SOS that a paused relay had held

**Found by** a model tester. **Still open.**

**Cause.** It arrives live, and live messages go by their arrival.

**Why it stays.** Its entry is that of a fresh SOS from a slow clock, which [must come first](slow-clock-hides-latest.md). From what history holds, no rule is right for both, and to show an SOS too high is the safer fault. Only the relay could tell them apart, by passing it on as late. That was not tried.

**Test.** `TestKnownBugLatestRanksAnSOSThatARelayHeldByItsArrival`.
