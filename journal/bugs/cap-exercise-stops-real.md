# An exercise that was read first stopped a real order

**Found by** a model tester.

**How it showed.** An exercise's Update referred to a real alert that had not been read yet. The evacuation was then never sent, and both commands exited 0.

**Cause.** Only notices that were held were checked for being real.

**Fix.** What an exercise says of an unread alert is marked, and a real alert overrides it.

**Test.** `TestAnExerciseThatIsReadFirstStopsNoRealAlert`.

**Cost.** None.

**Test today.** `TestAnExerciseNeverEndsARealOrder`. The tests that are named above are gone.
