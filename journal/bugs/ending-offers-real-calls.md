# `exercise end` offered to close real calls

**Found by** a model tester. At a node that knew of no exercise, such as a wiped desk, it picked every open call.

**Cause and fix.** It guessed that the exercise had not been declared. That now takes `--unmarked`.

**Test.** `TestAnEndingPicksNoRealCallUnlessItIsAskedTo`. **Cost.** An upgrade step. The scripts `undo_leaves_calls_closed` and `unmarked_exercise_exports_as_actual` need that flag in their set-up.
