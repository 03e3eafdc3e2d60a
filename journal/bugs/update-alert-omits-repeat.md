# An order's alert left out "Leave now"

**Found by** a model tester, with `update_alert_omits_leave_now`. The update gave a second street a sentence that the first had.

**Cause.** Editions were compared as sets of sentences. **Fix.** If a sentence is moved or repeated, the alert has the whole order.

**Test.** `TestAnOrderThatRepeatsOrMovesASentenceIsAlertedWhole`. **Cost.** None.
