# A retry opened a continued call that had been closed

**Found by** a model tester, with `retry_reopens_closed_continuation`. No release had this: it came with [the fix for half-saved calls](crash-strips-continued-call.md).

**Cause.** A node that lacked the old call saved the new one whole. Once it had caught up, a retry took the call for half saved, and sent the old words as a plea that no close or `resolved` had seen.

**Fix.** The word that ties the two calls goes last, so it shows that the first try was whole. A retry then adds nothing to a call that has had any other word.

**Test.** `TestARetryOfAWholeContinuedCallUndoesNoEnd`.

**Cost.** Such a call does not get the old one's words later.

**A second way,** found by a model from reading. A first try that needed neither a tie nor a restatement looked half saved once the old call had gained words. The retry of a call that has been answered now goes by the old one as it was at the first try (`TestARetryReopensNoCallBecauseTheOldOneHasGainedWords`).
