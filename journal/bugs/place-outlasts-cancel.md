# A call after a cancel gave the old place as current

**Found by** a model tester, in a browser.

**Cause.** Only an end with words, or "Help has come", put her position in doubt.

**Fix.** Every end of hers does.

**Tests.** `TestACallAfterACancelDoesNotGiveTheOldPlaceAsCurrent`, which failed without it. **Cost.** After a cancel by mistake, the place goes as words until she taps **It is still right**.
