# A restore dropped the acts that waited in the browser

**Found by** a model tester, with `restore_drops_waiting_acts`. They were refused just before their call came back.

**Cause.** The outbox took a 404 as final. **Fix.** A helper's or a desk's act stays listed, says why, and goes when the call is back. No status of the node can say that it never will be.

**Test.** `TestAnActWaitsForARestoredNodeToGetItsCallBack`. **Cost.** An act on a call that is lost for good waits until its user stops it, or signs off.
