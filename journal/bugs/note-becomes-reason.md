# An abandoned note went as the reason for a close

**Found by** a model tester, with `abandoned_note_goes_with_close`. The caller read "Closed" and "a boat is coming".

**Cause.** All of a call's dialogs shared one draft. **Fix.** Each act has its own.

**Test.** `TestAnAbandonedNoteIsNotTheReasonForAClose`. **Cost.** None.
