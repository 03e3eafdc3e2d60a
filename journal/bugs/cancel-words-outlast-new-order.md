# A long Cancel's words stood beside the order that replaced it

**Found by** a model tester (`cancel_words_outlast_new_order`). It came with the fix of [the dropped instruction](cap-cancel-drops-instruction.md), and was never released.

**Cause.** The words were a plain notice, which no alert could end.

**Fix.** An order that refers to the Cancel ends them by the usual rule, and the desk withdraws them for earlier releases.

**Test.** `TestAnOrderThatReplacesALongCancelEndsItsWords`.

**An order that did not refer to the Cancel** still left them standing. They now expire with any later notice of the office that is not of low priority, unless VTEC zones put it elsewhere. To match names of places would have been a guess, and a typed order has none. They expire, and are not withdrawn, since "withdrawn" beside a cancellation reads as a new order. Test: `TestALongCancelsWordsGiveWayToAnyLaterOrder`, which failed before.

**Cost.** An unrelated notice moves them among the ended ones, where a short Cancel's words always are. Earlier releases show them for the whole 24 hours.
