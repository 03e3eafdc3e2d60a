# A crew's note did not alert the desk

**Found by** a model tester, with `crews_note_unseen_at_desk`. "Engine dead, send another boat" changed nothing on the screen.

**Cause.** Only pleas alerted. **Fix.** See [the desk's one slot](one-slot-for-desk-alerts.md).

**Test.** `TestNoAlertOfTheDeskReplacesAnother`. **Cost.** None.
