# A run's headline claimed a delivery that did not happen

**Found by** a model that read the simulator's reports as a planner would. A hamlet's SOS "reached" a town that had lost power.

**Cause.** An SOS that reached everyone counted as arrived, and everyone is only the phones that still run.

**Fix.** That holds only if a phone of the last main cluster has it.

**Test.** `TestAnSOSDoesNotReachATownThatHasLostPower`.

**Cost.** None.
