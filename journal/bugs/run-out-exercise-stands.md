# An exercise that had only run out came back on slow clocks when a later one was ended

**Found by** a model tester's reading.

**Cause.** An ending withdrew only the office's latest exercise. An earlier one had not yet run out by a slow clock.

**Fix.** It withdraws each since the last that was ended.

**Test.** `TestEndingAnExerciseEndsAnEarlierOneThatOnlyRanOut`.
