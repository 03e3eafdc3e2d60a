# The danger of a neighbour's call could not be lowered

**Found by** a model tester, in a browser. Its form showed an unticked box on a LIFE call.

**Cause.** In that form, empty means unchanged. **Fix.** Its card has the same button as her own, and the form hides the box.

**Test.** `TestTheDangerOfANeighboursCallCanBeLowered`. **Cost.** None.
