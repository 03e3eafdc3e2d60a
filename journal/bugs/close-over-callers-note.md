# A close stood over the caller's note

**Found by** a model tester, with `close_ignores_callers_note`. She answered "NO we are still on the roof" by note. The desk had no alert, and Enter closed her call.

**Cause.** A note is no plea, so no close waits for one. **Fix.** The page sends her note as an update. A note from a program or an earlier release alerts the desk, and brings an open Close dialog back with its words.

Making notes pleas on the mesh was rejected: releases would disagree on which calls are open. So a plain note that arrives after a close alerts the desk, and reopens nothing.

**Test.** `TestACloseDoesNotStandOverTheCallersNote`. **Cost.** Her "thank you" also undoes a crew's "resolved", [unless she has seen that](thanks-send-crew-back.md).

At first her note and her other news could overtake each other in the outbox. `TestPagesSaveEachWordOnceAndAlertAllOthers` found that.
