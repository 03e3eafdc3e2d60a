# An app's update of a stranger's call made a call

**Found by** a model tester, on real processes. It came with [the fix for a wiped phone](mobile-update-after-wipe.md).

**How it shows.** A crew's app sends `ActUpdate`, which is meant only for a caller, on someone else's call. That was ignored. It now makes an open call with her name, words and position, which only that app or a desk can end.

**Cause.** A wiped phone's own call is just like a stranger's. The fix stays, since a plea that is lost in silence is worse than a call too many.

**Left to try.** Let the app say that the call is its own, which needs a new field in the binding. Not built.

**Fixed** by [the new model of calls](../design/calls.md). The test is `TestAnUpdateOfAStrangersCallIsRefused`.
