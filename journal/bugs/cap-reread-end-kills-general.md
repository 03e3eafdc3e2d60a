# Reading a Cancel again withdrew an order's block that names no area

**Found by** a model tester, on real nodes. An alert says "Leave" for Ash, and "Boil water" with no area and its own `expires`. A Cancel for Ash is read first, then the alert, and then the Cancel again. That withdrew "Boil water", with exit code 0. `a28b1ab` does so too.

**Cause.** The notice for Ash was never sent, so none of the alert's notices had an area. It passed for an order with no areas, which any Cancel ends.

**Fix.** An alert with a notice that had ended before it could be sent counts as having its areas.

**Test.** `TestReadingAnEndAgainLeavesANoticeOfNoAreaWhoseOthersWereNeverSent`. **Cost.** None.

**Test today.** `TestAnOrderInDoubtStandsWithTheOtherWordsBesideIt`. See its story "a block with no area", which is also read again. The tests that are named above are gone.
