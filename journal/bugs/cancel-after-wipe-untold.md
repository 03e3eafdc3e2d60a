# After a wipe, her cancel did nothing and her page forgot the call

**Found by** a model tester, attacking [the fix for lost calls](lost-call-cannot-be-cancelled.md), which caused it.

**Cause.** A wiped node cannot tell that the call was made under another key, and saves the cancel. The page then put the call away.

**Fix.** It does so only if the node still has the call's key. Otherwise it alerts that the call can no longer be ended.

**Test.** `TestResidentIsToldThatHerCancelCannotReachACallAfterAWipe`. **Cost.** The node still saves that cancel, which no reader counts.

**Left.** She still cannot end it (`TestKnownBugAResidentCannotEndHerCallAfterAWipe`). The key is gone, and all else that the call shows is public. Her browser's secret would prove her, but to publish it gives anyone her other calls. So no call that has been sent can be mended. A new call could carry the hash of a secret of its own, which her end reveals. That is a new part of the format, and was not built.
