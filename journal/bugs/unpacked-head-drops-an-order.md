# An order was given up after a backup was unpacked over its folder

**Found by** the store's model, in seed 82000908 with real restores.

**Cause.** A later start had mended the order's file, under its own name. The backup's head did not lead to that, so the file passed for another history's. Its message was a repeat, and the file was deleted. The order was then no longer listed, and went with the other SOS of its time.

**Fix.** A start writes such a file again under its own name, if the ledger has that very message at that number. The search for overlooked files already did so.

**Test.** `TestOrderStaysThoughAnUnpackedHeadDoesNotLeadToItsFile`.

**Left.** A start that cannot write its head does not do that.
