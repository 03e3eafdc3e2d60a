# Ending an exercise closed calls that its preview had not listed

**Found by** a model tester.

**How it showed.** A real call was reopened while the question was on the screen. Another was left out by `--except`, and closed by `--seen` alone.

**Cause.** Only a caller's updates counted as a change since the preview, and its cursor said nothing of what it had picked.

**Fix.** A reopening counts too, and the cursor of a narrowed preview fits only the same ending.

**Tried first.** Binding every preview. That refused an exception that was added after a preview of all calls, which is safe.

**Test.** `TestAnEndingSparesACallThatWasReopenedSinceItsPreview`, `TestAPreviewFitsOnlyItsOwnSearchAndExceptions`.

**Cost.** None.

**Test today.** `TestAnEndingClosesOnlyWhatTheDeskSaw`. The tests that are named above are gone.
