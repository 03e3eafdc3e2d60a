# A second tab kept the old language

**Found by** a model tester, in a browser. It did so until a reload.

**Cause.** The choice was read only at the start. **Fix.** Tabs follow it.

**Test.** `TestASecondTabFollowsTheLanguageAndItsButtonHoldsIt`. **Cost.** None.
