# A new call had the danger that she had unticked

**Found by** a model tester, with `unticked_danger_goes_as_life`. It continued a closed LIFE call.

**Cause.** An undefined value overwrote "normal", so the node copied the old one. **Fix.** "Normal" is sent.

**Test.** `TestANewCallHasNoDangerThatSheUnticked`. **Cost.** None.
