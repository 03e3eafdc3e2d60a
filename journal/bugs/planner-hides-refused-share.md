# The report did not give the share of status refused

**Found by** a model that read the simulator's reports as a planner would.

**Cause.** Its only count mixed SOS and status.

**Fix.** The line of sends gives the share.

**Test.** `TestTheReportGivesTheShareOfStatusRefused`.

**Cost.** None.
