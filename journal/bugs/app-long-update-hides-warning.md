# A long update hid a later warning in the app's notification

**Found by** a tester, which is a model, by reading. No release had it.

**Cause.** The caller's latest words came first, and could fill all 300 letters. **Fix.** If both quotations do not fit, the shorter comes first.

**Test.** `TestALongUpdateHidesNoLaterWarning`. **Cost.** None.
