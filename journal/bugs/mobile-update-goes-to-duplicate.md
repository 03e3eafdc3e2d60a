# An app's updates of her live call went to its duplicate

**Found by** a model tester, on real processes. It came with [the fix for many calls](mobile-updates-make-many-calls.md).

**How it showed.** An update before a restored node had caught up made a second call. The first came back with a crew on the way, and her next position for it went to the second, or made a third.

**Cause.** The node went on to a call's successor without asking whether the call itself would take the news again.

**Fix.** It asks.

**Test.** `TestACallThatHasComeBackTakesItsUpdatesAgain`. **Cost.** The duplicate stays as it was until she or a desk ends it.
