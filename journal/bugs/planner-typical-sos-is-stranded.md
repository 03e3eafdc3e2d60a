# "A typical SOS" was a stranded one

**Found by** a model that read the simulator's reports as a planner would.

**Cause.** It was picked by time alone.

**Fix.** It is the median, by phones missed and then by time, of those that reached the main cluster.

**Test.** `TestATypicalSOSIsNoStrandedOne`.

**Cost.** None.
