# After a lapse, `export --from` with a filter never told that a call had ended

**Found by** a model tester, on real nodes. `a28b1ab` has it too.

**How it showed.** Dispatch followed `export --open` and kept the last line's `cursor`. A claim on an older call lapsed, dispatch was restarted, and a later call that it held was cancelled meanwhile. That end was never printed. No fault was needed.

**Cause.** The lapse's line had the call's own cursor, which was behind the reader. A cursor also says which calls its reader may hold, so the later call counted as never given, and the filter dropped it.

**Fix.** A lapse's line has the reader's place as its `cursor` and `next`: that of the last message about any call before it. The cursor also has the time from which the lapses were being printed, so a reader that stops among them loses none.

**Not changed.** In the feed a lapsed call keeps its own `cursor`. Its followers go on from the page's `next`.

**Test.** `TestAReaderThatResumesFromALapseHearsThatALaterCallHasEnded`. The tester's script fails before the fix and passes after it, with `--open` and with `--untaken`.

**Cost.** None. As before, a reader that resumes from a lapse's line is given that lapse again.

**Test today.** `TestAClaimLapsesByTheNodesClockAndAReaderCanGoOnFromThatLine`. The tests that are named above are gone.
