# Repeating `notice cap` did not complete it

**Found by** a model tester.

**How it showed.** After a kill, one county's warning ended in an ellipsis for good, or was never sent. The repeat exited 0.

**Cause.** A narrowed edition had replaced the only whole text. And the withdrawal of one unsent part passed for that of the whole alert.

**Fix.** While a notice lacks parts, the node also gives the edition before (`earlier_text`), from which the step is repeated. The two kinds of withdrawal are told apart.

**Test.** `TestRepeatingAnAlertThatWasCutShortCompletesIt`.

**Cost.** The index keeps the places of two editions of a topic.

**Test today.** `TestRepeatingALongAlertThatWasCutShortCompletesIt`. The tests that are named above are gone.
