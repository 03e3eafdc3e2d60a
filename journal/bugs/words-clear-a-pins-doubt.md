# Words added after a cancel sent the old pin as current

**Found by** a model tester, in a browser.

**Cause.** Any typing in the position's field ended the doubt of it, though the pin there was still the last call's.

**Fix.** The doubt stays while that pin does. New words beside it go alone, unless she taps **It is still right**.

**Tests.** `TestWordsAddedAfterACancelDoNotPassTheOldPinOffAsCurrent`, which failed without it.
