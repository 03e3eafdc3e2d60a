# After a wipe, her cancel did nothing and her page forgot the call

**Found by** a model tester, attacking [the fix for lost calls](lost-call-cannot-be-cancelled.md), which caused it.

**Cause.** A wiped node cannot tell that the call was made under another key, and saves the cancel. The page then put the call away.

**Fix.** It does so only if the node still has the call's key. Otherwise it alerts that the call can no longer be ended.

**Test.** `TestResidentIsToldThatHerCancelCannotReachACallAfterAWipe`. **Cost.** The node still saves that cancel, which no reader counts.
