# Calls that a desk heard on a stale clock jumped the queue once that was set

**Found by** a model tester (`calls_heard_on_stale_clock_jump_queue`). A desk started a day behind, heard a call, and was put right. That call had then waited a day, with no "?".

**Cause.** A call that is heard live is dated by its arrival, which was by the old clock.

**Fix.** [The node notes the step, and its index moves those arrivals](setting-desks-clock-ends-order.md).

**Test.** `TestWaitsOutlastTheSettingOfADesksClock`.
