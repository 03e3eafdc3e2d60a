# A close stood over the caller's note

**Found by** a model tester, with `close_ignores_callers_note`. She answered "NO we are still on the roof" by note. The desk had no alert, and Enter closed her call.

**Cause.** A note is no plea, so no close waits for one. **Fix.** The page sends her note as an update. A note from a program or an earlier release alerts the desk, and brings an open Close dialog back with its words.

That left a program's note, which reopened nothing. To make every note a plea for readers would have had releases disagree on which calls are open. So her node writes it as an update that is marked `noted`: every release takes it for a plea, and this one shows it as a note. One that answers an end stays a plain note (`TestNoEndStandsOverANoteThatCrossedIt`, `TestHerNoteReopensACallThatWasClosedSinceSheLooked`, and the plain model). [A hand-written close must name it](hand-written-close-over-note.md).

**Plain notes.** A note from a node of an earlier release, or a hand-written one, has the same bytes whether she wrote it before a close or in thanks for it. That was taken for a proof that nothing could be done, but the close can speak instead: it lists the plain notes that its clerk was shown, and stands over no other. A node marks its own notes that are no pleas as `aside`. The tests are `TestNoCloseStandsOverANoteFromANodeOfAnEarlierRelease`, and `TestRandomDispatchAtAFullDesk`, which now sends such notes. It costs 4 bytes in each close, and 11 for each note. Thanks from an earlier release's node open a call until it is closed again, and a desk that has given up such a note cannot close the call where it is held.

**No fix.** A close that is written by hand, or by an earlier release, has the same bytes whether or not its clerk had read a plain note. To let the note win would reopen every stored call that has one, and such a desk could never close it. Dates do not help, since a note that crosses a close is the older.

**Test.** `TestACloseDoesNotStandOverTheCallersNote`. **Cost.** Her "thank you" also undoes a crew's "resolved", [unless she has seen that](thanks-send-crew-back.md).

At first her note and her other news could overtake each other in the outbox. `TestPagesSaveEachWordOnceAndAlertAllOthers` found that.
