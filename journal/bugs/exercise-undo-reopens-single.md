# Undoing an exercise reopened a call that had been closed singly

**Found by** a model tester.

**How it showed.** The spare desk, cut off, had closed it with the exercise too.

**Cause.** A reopening takes back every close of the office.

**Fix.** The undo leaves out such calls.

**Test.** `TestAnUndoLeavesACallThatWasAlsoClosedSingly`.

**Cost.** None.

**Test today.** `TestAnEndingClosesOnlyWhatTheDeskSaw`. The tests that are named above are gone.
