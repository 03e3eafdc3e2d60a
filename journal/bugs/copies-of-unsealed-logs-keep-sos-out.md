# Seals that ran out of room kept an SOS out

**Found by** the store's model (seed 31002764). Half of the folder could have gone.

**Cause.** Seals had made their copies, and had no room for their keys. No file of an unsealed segment could go, and the reserve was spent.

**Fix.** Such copies make way for an SOS, and their segments are sealed without them.

**Test.** `TestCopiesOfUnsealedLogsMakeWayForAnSOS`.

**Seed 31001499** was a fault of the model. A read was still hanging, and a real node waits for that and tries again. The model now does so too.
