# In an app, news about a call that she had ended reached no crew

**Found by** a model, by reading. A test confirmed it.

**How it showed.** After `ActCancel` or her own `ActResolved`, an `ActUpdate` returned an id, and the call stayed ended. So "The boat has sunk" was in no list of open calls.

**Cause.** Those two end a call for good. The page knew that, and `mobile` did not.

**Fix.** As on the page, such an update is sent as a new call, with the old one's words and details. To refuse it would have left each app to notice, at the worst moment.

**Test.** `TestAnUpdateOfACallThatSheHasEndedIsANewCall`.

**Cost.** An app that goes on updating the ended call makes a new call [after each start](mobile-updates-make-many-calls.md).

**Test today.** `TestSheCallsAgainAfterSheHasEndedHerCall`. An app now uses `callAgain` for such news. The tests that are named above are gone.
