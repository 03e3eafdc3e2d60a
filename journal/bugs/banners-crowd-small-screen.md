# Banners crowded a job, and the words of the End sheet, off a small screen

**Found by** a model tester, in a browser.

**Cause.** They kept their whole text at any height.

**Fix.** On a low screen the list of calls keeps only the first sentence and the button, and a sheet hides the amber banners.

**Tests.** `TestOutOfReachASmallScreenStillShowsAJob` and `TestWhatAnEndDoesCanBeReadInLargeText`, which failed without it. **Cost.** The rest of that advice is only under **My SOS** there.
