# "Others still have it" was said of an SOS that nobody had

**Found by** a model tester, in a browser.

**Cause.** One sentence served both a call that had come back under a lost key, and one that had not.

**Fix.** The second says that it may have reached nobody, and to call again.

**Tests.** `TestSheIsNotToldThatOthersHaveACallWhichALoneNodeHasLost`, which failed without it. **Cost.** None.
