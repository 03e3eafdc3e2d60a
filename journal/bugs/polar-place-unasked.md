# "83.314, -76.421" was taken with no question

**Found by** a model tester, in a browser.

**Cause.** A browser that knows no place had nothing to compare it with.

**Fix.** Beyond 72° it asks.

**Tests.** `TestAPlaceOnThePolarIceIsAskedAbout`, which failed without it. **Cost.** Other slips still pass there.
