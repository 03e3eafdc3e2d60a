# An undo reached back past an exercise that had run out

**Found by** a model tester, with `undo_reopens_exercise_before_expired`.

**Cause and fix.** An ending withdrew only a running exercise, so the one before passed for the latest that was ended. It now withdraws the office's latest, even if that has run out by its own clock.

**Test.** `TestAnUndoStopsAtAnExerciseThatRanOutBeforeItsEnding`.
