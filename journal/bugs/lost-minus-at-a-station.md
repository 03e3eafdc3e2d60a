# A lost minus passed at a shelter that knew its position

**Found by** a model tester, in a browser. The phone was new, and in another time zone.

**Cause.** Positions were compared only with the browser's earlier ones. **Fix.** The station's counts too.

**Test.** `TestALostMinusIsAskedAboutNearAStation`. **Cost.** None.

With no known place, a latitude without its minus still passed. It is now asked about if the phone's time zone is named for a city south of the equator: `TestThePlaceThatSheMeansIsOfferedFirst`. A phone in a northern zone with no known place has nothing to tell a lost minus by.
