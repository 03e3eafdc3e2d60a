# An SOS still on its way was headlined as never reached

**Found by** a model that read the simulator's reports as a planner would.

**Cause.** The headline took no account of the run's end.

**Fix.** It counts those sent in the last 30 s by a phone that ended in the main cluster, and then does not say never.

**Test.** `TestAnSOSOfTheLastMomentIsNotCalledLost`.

**Cost.** None.
