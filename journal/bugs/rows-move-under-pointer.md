# The desk's clicks landed on other calls

**Found by** a model tester, in a browser. Under load, 8 of 30 did.

**Cause.** Rows and the alert changed places at each answer. **Fix.** Rows keep theirs for 2 s after the pointer moves, and the oldest alert stays first.

The test also covers three smaller faults. A joined call's danger and people were below the fold. A row did not mark a place from before her news, for which calls now have `position_stale`. On a phone, Overdue was off the screen. A row there also said "1 people": `TestADesksRowOnAPhoneDoesNotSayOnePeople`.

**Test.** `TestRowsKeepTheirPlacesUnderThePointer`. **Cost.** A graver call rises only when the pointer rests.

A row could still move just as it was clicked, once the pointer had rested, and K could acknowledge an alert of that instant. Now a row or an alert takes no click or key for 0.7 s after it has moved or come, and OK on the count of new calls leaves those that are as new: `TestAClickOrKeyActsOnNothingThatHasOnlyJustAppeared`. That costs 0.7 s between two presses of K.
