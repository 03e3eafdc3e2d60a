# Missed keys whose offers were dropped were not asked for again

**Found by** a model tester, on real nodes. Later work mended its script, but a test written for that showed another way: 8,124 of 12,000 came.

**Cause.** Past 8,192 offers the puller relies on a search, which finds no key that is already known. Only guesses were asked for again, not announcements.

**Fix.** A link that has to be searched again is also asked again for all that is unavailable.

**Test.** `TestMissedKeysAllComeOverALinkThatIsTooSlowForTheOffers`.

**Cost.** None.
