# A respelt Cancel that is read at the same time as its order could end all of it

**Found by** a model tester, in 16 of 368 parallel readings, mostly with exit code 0. Read one after the other, in any order, [the rest stands](cap-area-spelt-otherwise.md). Earlier releases always lost it.

**Cause.** The order's notice is sent, already narrowed, before its record. A look by the Cancel's command in between finds the order's spelling of that area nowhere, and takes the Cancel for the whole in other words.

**Fix.** While an order has no record and its text lacks some of its areas, an end in other words leaves it standing.

**Test.** `TestARespeltEndThatIsReadBeforeItsOrdersRecordLeavesTheRest`.

[The same loss in other shapes of order](cap-end-amid-order.md) has a fix of its own.

**Cost.** The Cancel's command exits 1 in such a run, though the notice is right. An order that a release with no records has narrowed also stands after an end in other words, and is named.

**Test today.** `TestAnOrderInDoubtStandsWithTheOtherWordsBesideIt`. See its stories "an unlike name" and "like names", which are also read at once. The tests that are named above are gone.
