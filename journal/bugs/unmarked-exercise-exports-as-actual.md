# An unmarked practice call was exported as Actual

**Found by** a model tester (`unmarked_exercise_exports_as_actual`).

**Cause.** CAP's status went only by the caller's mark.

**Fix.** A call whose standing close is part of an exercise's end is an `Exercise`. Until then nothing tells it from a real call.

**Test.** `TestACallThatEndsWithAnExerciseIsExportedAsOne`.

**A reader that drops exercises** then missed that Cancel, and kept the call open. It now has a twin whose status is `Actual`, written first. Test: `TestAReaderThatDropsExercisesHearsTheEndOfAnUnmarkedCall`.

**Cost.** One more file for such a call. A single export still lists one path for each call, so only the folder has the twin.
