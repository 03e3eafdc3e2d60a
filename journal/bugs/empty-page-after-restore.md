# A list showed "21–20 of 5" after a restore

**Found by** a model tester. A crew on the second page saw no calls once its node was restored, until it tapped a button.

**Cause.** The page kept asking for a place past the end of the list. **Fix.** It then goes to the start of the list as it is now.

**Test.** `TestListGoesBackToItsStartWhenARestoreEmptiesItsPage`. **Cost.** None.
