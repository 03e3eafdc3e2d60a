# In `mobile`, the retry of a saved update was refused

**Found by** a model tester, with `mobile_retry_makes_new_call`.

**Cause and fix.** `Answer` refused an ended call before the writer looked for the first try. The writer now decides.

**Test.** `TestTheRetryOfAnUpdateGetsItsIDAfterHerCancel`.
