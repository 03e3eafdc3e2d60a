# A former desk browser tried its cancel for ever once the desk's token had changed

**Found by** a model tester. The new token voids her pass, as documented, but her waiting cancel said "Trying again" for good.

**Cause.** The page [gave up a forbidden cancel](queued-cancel-refused.md) only for a call that the node still showed her, and a resident is not shown that one.

**Fix.** It also does for her own call that she is no longer shown, and tells her that she cannot end it.

**Test.** `TestFormerDesksWaitingCancelIsGivenUpOnceItsPassIsVoid`. **Cost.** None.
