# In a busy mesh, an app's news of an ended call reached no crew

**Found by** a model tester, with an app and a desk as real processes.

**How it showed.** She cancelled, and the app kept the `Call`. After 120,000 other calls, `ActUpdate` returned an id, and the desk had no open call with her words: 2 of 2.

**Cause.** [The earlier fix](mobile-update-of-ended-call.md) looked only at the list of calls, which drops closed ones first.

**Fix.** `View.News` brings the call back from the shelf. If that has forgotten it too, nothing shows that it is open, so the update becomes a new call, from the `Call` that the app gave.
The state of that `Call` alone would not do, since it may be from before the cancel.

**Tests.** `TestAnUpdateOfAnEndedCallThatTheListHasDroppedIsANewCall`, `TestAnUpdateOfAnOpenCallThatTheListHasDroppedRepeatsIt`.

**Cost.** A call that the node has lost may be open elsewhere, and crews then see two. The new one has the details of the app's `Call`, however old. Each `Call` also holds the bodies of its caller's messages.

**Test today.** `TestSheCallsAgainAfterSheHasEndedHerCall`, only in part: its list has dropped no call. The tests that are named above are gone.
