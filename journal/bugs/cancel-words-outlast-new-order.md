# A long Cancel's words stood beside the order that replaced it

**Found by** a model tester (`cancel_words_outlast_new_order`). It came with the fix of [the dropped instruction](cap-cancel-drops-instruction.md), and was never released.

**Cause.** The words were a plain notice, which no alert could end.

**Fix.** An order that refers to the Cancel ends them by the usual rule, and the desk withdraws them for earlier releases.

**Test.** `TestAnOrderThatReplacesALongCancelEndsItsWords`.

**Cost.** None. An order that does not refer to the Cancel leaves them standing.
