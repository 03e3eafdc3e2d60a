# `exercise undo` was stuck behind a straggler that had cancelled

**Found by** a model tester (`undo_stuck_behind_cancelled_straggler`).

**Cause.** An ending was passed over only once it had been undone, and one with nothing left to open never can be.

**Fix.** That rule now holds only for endings of unmarked calls. For the others, the calls' marks already keep an undo from an earlier exercise.

**Test.** `TestAnUndoPassesAnEndingWhoseCallersHaveSinceCancelled`, which failed without it. **Cost.** None.
