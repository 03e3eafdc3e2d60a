# The wrong group became the main cluster

**Found by** a model that read the simulator's reports as a planner would.

**Cause.** A piece that was the largest for over 10 s after a split stayed the main one for good.

**Fix.** A cluster that has most of the phones which are in the largest for most of the run is always the main one.

**Test.** `TestTheMainClusterIsTheLargestForMostOfTheRun`.

**Cost.** None.
