# The test of a full relay's older status failed 1 run in 127

**Found by** an auditor, which was a model. `TestKnownBugFullRelayKeepsOlderStatusThanItDeclines` said that [its bug](older-status-before-newer.md) no longer showed.

**Cause.** Its three nodes ran on goroutines of their own. Their order decided whether the boat's catch-up had used up its room when the town linked.

**Fix.** The test is now in package `node`, where one goroutine drives the relay and its neighbours. It gave the same counts in 30 runs of 30.
The old test's other checks, which hold in any order, stay as `TestFullRelayPassesOnStatusThatItDeclinesAndDoesNotClaimIt`. The bug itself is still open.
