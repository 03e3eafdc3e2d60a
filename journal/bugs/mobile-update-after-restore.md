# After a restore, an app's news of an ended call reached no crew

**Found by** a model tester, with an app and a desk as real processes.

**How it showed.** The phone was restored from before her call, and caught up. It showed the call as cancelled, yet sent `ActUpdate` as an update, which no list of open calls had.
Updates of an open call repeated nothing of it.

**Cause.** `Answer` asked whether the first message was `Own`, which it is not once it has come over a link. Readers go by its key.

**Fix.** So does `View.News`.

**Test.** `TestARestoredPhoneKnowsItsCallThatCameBack`. **Cost.** None.
