# Undoing a row's triage erased a duplicate's LIFE

**Found by** a model tester, with `undo_erases_duplicates_life`. The clerk undid "low" on the main call, and the row went from LIFE to ordinary.

**Cause.** Every triage went to the duplicates, also one with no danger. That took back a word which had never come from the row.

**Fix.** A duplicate that a desk had set to LIFE by itself keeps that, or is given it again if the row's word had replaced it.

**Test.** `TestUndoingARowsTriageLeavesADuplicateTheLifeThatWasItsOwn`.

**Cost.** Such a LIFE is undone on the duplicate itself. So is one that an earlier release set for the row, since that looks the same.
