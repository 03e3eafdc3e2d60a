# The report flattered hub networks

**Found by** a model that read the simulator's reports as a planner would.

**Cause.** It timed the main cluster without saying that this was a handful of phones, and said "No links yet" between turns.

**Fix.** It gives that cluster's size if it is half the phones or fewer, and says "at this moment".

**Test.** `TestTheReportSaysWhenTheMainClusterIsSmall`.

**Cost.** None.
