# A double tap fell through a closing sheet

**Found by** a model tester, in a browser.

**Cause.** Only buttons that had moved ignored taps, and those under a sheet had not.

**Fix.** Those under the tapped button ignore taps for the same 0.7 s.

**Tests.** `TestADoubleTapDoesNotFallThroughAClosingSheet`, which failed without it. **Cost.** None.
