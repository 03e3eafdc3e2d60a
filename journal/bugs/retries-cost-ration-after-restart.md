# After a restart, a guest's retries used up her ration

**Found by** a model tester (`retries_cost_ration_after_restart`).

**Cause.** Retries were known only from memory.

**Fix.** A message that the node already has is free.

**Test.** `TestRetriesAfterARestartCostNoRation`, which failed without it. **Cost.** One look-up for each send of a guest that has a key.
