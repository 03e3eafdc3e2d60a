# A test of notices failed by chance on a busy machine

**Found by** a run of CI at a load of over 100: `TestOpenNoticeLosesItsMarkWithItsKeysTrust` saw its notice on the page, and no alert.

**Cause, inferred.** What a browser finds on its first visit is no alert, until the node has read its history. The test sent its notice once the page said "1 phone in reach", which it also says while that goes on. `TestWithdrawalIsToldAmongManyNoticesInForce` failed once in the same way, for another model, who came to the same cause.

**Fix.** The tests' way of opening a page waits for that reading, as a few tests did by themselves. No check has changed. **Cost.** None.
