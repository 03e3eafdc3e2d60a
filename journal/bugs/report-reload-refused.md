# Reloading the desk's report gave a bare 403

**Found by** a model tester, in a browser.

**Cause.** The token was taken out of the report's address, since browsers print that. **Fix.** The tab fetches the report with the token that the browser stores.

**Test.** `TestTheReportOutlastsAReload`. `TestCountyRunsAFloodFromTwoDesks` now expects the new address, which has no token either. **Cost.** None.
