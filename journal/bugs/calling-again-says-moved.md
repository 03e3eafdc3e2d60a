# A caller who called again was said to have moved

**Found by** a model tester, with `calling_again_says_moved`. She had only written "Baby is cold" before a mistaken close.

**Cause.** A new call gives a position from before her news as `was_at`, which every reader takes for a move. At first only the pages were mended, to say "May have moved".

**Fix.** Such a `was_at` now has `unsure` beside it. Readers show it as her position, with `position_stale`, just as they did on her old call. Her updates repeat it in the same form. The page had also sent `moved` for any position in doubt, and now sends `unsure`. That still counts as a move after her own end, since a rescue or a cancel usually is one. Earlier releases still say that she has moved, since they would show an `at` as certain.

**Tests.** `TestACallerWhoCallsAgainHasMovedOnlyIfSheSaysSo`, and `TestCallingAgainDoesNotSayThatSheHasMoved`. **Cost.** 14 bytes.
