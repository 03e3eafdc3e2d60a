# After going back from a spare, a caller's `resolved` was only a helper's claim

**Found by** a tester (a model), with `going_back_makes_her_resolved_a_claim.py`.

The spare had fetched the call, and its record won over the one that said it was saved here. The cause and the fix are those of [the disowned messages](other-node-disowns-heard-messages.md).

**Test.** `TestOwnMessageStaysSentHereInAHistoryThatHadFetchedIt`.
