# An undo reopened the exercise before

**Found by** a model tester (`undo_reopens_earlier_exercise`). The only caller of the latest had cancelled.

**Cause.** The latest ending was sought among the calls that were still closed.

**Fix.** It is sought among all that ever were, and passed over only once it has been undone. No undo reaches back past the start of the latest exercise that the office has ended.

**Test.** `TestAnUndoLeavesAnEarlierExerciseClosed`, which failed before.

**On the way.** Ordering declarations by their place in history made notices differ from node to node, which a test caught. A declaration's `seq` now follows the last one's.
