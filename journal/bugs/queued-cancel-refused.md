# A resident's waiting cancel was tried for ever after a wipe

**Found by** a model tester, as a lead. She cancelled while her shelter's node was away. It came back wiped, and fetched her call before her page tried again.
The node refused the cancel with 403, and her page said "not sent yet. Open the link that you were given again" for good.

**Cause.** The call's key is gone, so no try can succeed, and the outbox gives up nothing by itself.

**Fix.** The page gives up an end that is forbidden, if it has seen that the node can no longer speak for the call, and alerts her that others still have the call. To save the cancel would have told her that it had ended.

**Test.** `TestResidentsWaitingCancelEndsHerCallOnceItIsBackUnderALostKey`. **Cost.** None.

A lead beside it was no bug: a restored node that has only an update of its own call does show it as passed. The board's `passed` is false for such a call itself, but the page goes by the latest update's
(`TestRestoredNodesCallThatLacksItsFirstMessageIsShownAsPassed`).
