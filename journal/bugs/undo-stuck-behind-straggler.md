# `exercise undo` was stuck behind a straggler that had cancelled

**Found by** a model tester (`undo_stuck_behind_cancelled_straggler`).

**Cause.** An ending was passed over only once it had been undone, and one with nothing left to open never can be.

**Fix.** From such an ending, an undo goes on to an earlier one of the same exercise.

**Wrong guess.** That it could go on to any. `TestAnUndoLeavesAnEarlierExerciseClosed` showed that it then opens an exercise that was never declared.

**Test.** `TestAnUndoPassesAnEndingWhoseCallersHaveSinceCancelled`, which failed without it. **Cost.** None.
