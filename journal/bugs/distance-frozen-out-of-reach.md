# Out of reach, a job kept its old distance and bearing

**Found by** a model tester, in a browser.

**Cause.** Only the node measured them.

**Fix.** While the node gives no jobs, the page measures from its own position, for the list too.

**Tests.** `TestOutOfReachAJobsDistanceFollowsTheCrew`, which failed without it. **Cost.** The page takes the Earth for flat, which shows only far beyond a county.
