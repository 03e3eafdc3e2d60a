# An objection to "resolved" could go as a note

**Found by** a model, from reading. It alerted the crew and the desk, but the job stayed done.

**Cause and fix.** Thanks and an objection differ only in their words, so only she can tell them apart, and the page's button did not ask. While the call is said to be resolved, it now reads "No more help is needed: send the note", beside "I still need help". A program must make the same choice, between `note` and `update`. A note that crosses a `resolved` [undoes it](close-over-callers-note.md).

To let every note undo it was weighed: that is [the bug before](thanks-send-crew-back.md).

**Test.** `TestThanksAfterARescueSendNoCrewBack`, for the button, and `TestNoEndStandsOverANoteThatCrossedIt`.
