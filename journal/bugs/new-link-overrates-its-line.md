# A new link overrates its line

**Found by** a model, which ran a test of narrow lines on other draws. After a full line of 10 kbit/s broke and came back, status broke reach on 7 draws of 96.

**Cause.** The new link was surveyed under the load of its catch-up. That gives two bounds which are far apart, and a link with no survey of its own took their mean.
So a line of 1,250 bytes a second passed for 2,400, and twice its room was admitted.

**Fix.** The rate that was recalled from the earlier link stands, if it lies between the bounds. None of 192 draws then broke reach.

**Tests.** `TestSurveyUnderLoadKeepsTheRateOfAnEarlierLink`, `TestStatusIsInTimeAfterAFullNarrowLineHasBroken`.
