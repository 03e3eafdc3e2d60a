# A close stood over the caller's note

**Found by** a model tester, with `close_ignores_callers_note`. She answered "NO we are still on the roof" by note. The desk had no alert, and Enter closed her call.

**Cause.** A note is no plea, so no close waits for one. **Fix.** The page sends her note as an update. A note from a program or an earlier release alerts the desk, and brings an open Close dialog back with its words.

That left a program's note, which reopened nothing. To make every note a plea for readers would have had releases disagree on which calls are open. So her node writes it as an update that is marked `noted`: every release takes it for a plea, and this one shows it as a note. One that answers an end stays a plain note (`TestNoEndStandsOverANoteThatCrossedIt`, `TestHerNoteReopensACallThatWasClosedSinceSheLooked`, and the plain model). A hand-written close need not name it, since `updates` does not list it. Such a close therefore stands over the note here, unless it repeats `heard`, while `8177236a` keeps the call open. A model tester saw that beside a real one; it has no test.

**Left.** A note from a node of an earlier release, or a hand-written one, has the same bytes whether she wrote it before a close or in thanks for it. Only clocks could tell, so no reader can (`TestKnownBugACloseStandsOverANoteFromANodeOfAnEarlierRelease`).

**Test.** `TestACloseDoesNotStandOverTheCallersNote`. **Cost.** Her "thank you" also undoes a crew's "resolved", [unless she has seen that](thanks-send-crew-back.md).

At first her note and her other news could overtake each other in the outbox. `TestPagesSaveEachWordOnceAndAlertAllOthers` found that.
