# One stalled phone held up all at its address

**Found by** a model tester. Another resident's page took 89 s to load.

**Cause and fix.** The address's one turn was held while the answer was written. It now ends at the first write.

**Test.** `TestAStalledResidentHoldsUpNobodyAtHerAddress`. **Cost.** None.
