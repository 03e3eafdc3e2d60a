# A lost minus passed at a shelter that knew its position

**Found by** a model tester, in a browser. The phone was new, and in another time zone.

**Cause.** Positions were compared only with the browser's earlier ones. **Fix.** The station's counts too.

**Test.** `TestALostMinusIsAskedAboutNearAStation`. **Cost.** None.
