# A refused join held later acts on its call

**Found by** a model tester, with `refused_join_holds_assignment`. An assignment never went.

**Cause.** The outbox tried a 400 again for ever. **Fix.** The node's 400 is final for all but pleas, and its reason is shown.

**Test.** `TestARefusedJoinHoldsNoLaterAct`. **Cost.** None.

`TestAJoinOfARealCallToPracticeIsRefusedWithItsReason` holds the other refusal that was reported.
