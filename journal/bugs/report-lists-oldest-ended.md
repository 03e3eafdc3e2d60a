# The latest ended calls were the oldest after a catch-up

**Found by** a model tester, with `report_lists_oldest_ended`.

**Cause and fix.** They were sorted by arrival. They now go by the end's time.

**Test.** `TestEndedCallsAreTheLatestFirstAfterACatchUp`.
