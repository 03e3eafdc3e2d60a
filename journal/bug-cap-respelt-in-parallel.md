# A respelt Cancel that is read at the same time as its order can end all of it (open)

**Found by** a model tester, in 16 of 368 parallel readings, mostly with exit code 0. Read one after the other, in any order, [the rest stands](bug-cap-area-spelt-otherwise.md). Earlier releases always lost it.

**Cause.** The order's notice is sent, already narrowed, before its record. A look by the Cancel's command in between finds the order's spelling of that area nowhere, and takes the Cancel for the whole in other words.

**Left to try.** Count an order as unread while it has no record and its text lacks some of its areas. It was found too late for a fix to be tested.

**Test.** `TestARespeltEndThatIsReadBeforeItsOrdersRecordLeavesTheRest` is expected to fail.
