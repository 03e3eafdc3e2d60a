# Out of reach, her last end missed the SOS that waited before it

**Found by** a model tester (`second_end_misses_waiting_sos`).

**Cause.** The only card was her old call's, so the end went to that. The waiting SOS then made a call that nothing ended.

**Fix.** An end of her own call waits for any SOS of hers before it, and goes to that call too.

**Test.** `TestHerEndOutOfReachAlsoEndsTheSOSThatWaitsBeforeIt`, which failed without it. **Cost.** None.
