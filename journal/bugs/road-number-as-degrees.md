# A road's number was read as degrees

**Found by** a model tester, with `number_before_degrees_moves_pin`. "Route 5 38.314, -76.421" offered only places 3,600 km away.

**Cause.** The longest run that parsed was taken, so 38.314 was minutes. **Fix.** Whole numbers before two decimal ones stay among her words. The other reading is offered last.

**Test.** `TestThePlaceThatSheMeansIsOfferedFirst`. **Cost.** None.
