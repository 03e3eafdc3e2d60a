# After going back from a spare, a caller's `resolved` was only a helper's claim

**Found by** a tester (a model), with `going_back_makes_her_resolved_a_claim.py`.

The spare had fetched the call, and its record won over the one that said it was saved here. The cause and the fix are those of [the disowned messages](other-node-disowns-heard-messages.md).

**A mistake on the way.** The fix first also moved a message that the same start had just taken back, and history showed it twice (seeds 10000091 and 10000439; `TestOwnMessageThatTwoOtherHistoriesHaveComesBackOnce`).

**Test.** `TestOwnMessageStaysSentHereInAHistoryThatHadFetchedIt`.
