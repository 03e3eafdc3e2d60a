# A cancel by the node's operator did not alert her

**Found by** a model tester, with `nodes_cancel_is_silent`. She read "Cancelled by the caller".

**Cause.** Every end but a close was taken for her own. **Fix.** One that this browser has not sent alerts, as "Ended in your name".

**Test.** `TestSheIsAlertedWhenAnotherEndsHerCallAsItsCaller`. **Cost.** None.
