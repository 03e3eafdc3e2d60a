# An unmarked practice call was exported as Actual

**Found by** a model tester (`unmarked_exercise_exports_as_actual`).

**Cause.** CAP's status went only by the caller's mark.

**Fix.** A call whose standing close is part of an exercise's end is an `Exercise`. Until then nothing tells it from a real call.

**Test.** `TestACallThatEndsWithAnExerciseIsExportedAsOne`.

**Cost.** A reader that drops `Exercise` alerts misses that Cancel.
