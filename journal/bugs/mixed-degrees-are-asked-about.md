# A latitude in minutes beside a decimal longitude offered a wrong place first

**Found by** a model tester, by comparing two versions of `readPosition`. `38 18 50.4 N 76.421 W` offered 50.4° N first, unless the phone had been near the right place.

**Cause.** The fix for `Route 5 38.314 N 76.421 W` took any whole numbers before two decimal ones for a road's.

**Wrong guess.** That the two texts have the same form. A road's number comes after a word.

**Fix.** Where no word comes before them, they are first read as degrees and minutes. Both places are still offered.

**Test.** `TestThePlaceThatSheMeansIsOfferedFirst`, whose two new cases failed. **Cost.** `5 38.314, -76.421` offers the wrong place first.
