# A twin was written twice, so the sums had one key too many

**Found by** the store's model, in seed 62000370 of the lives on a disk of blocks.

**Cause.** A full node had forgotten a message's id, and still had the key of its later twin. A failed read then made the caller offer that twin again. The store looked for the key only if it had the id.

**Fix.** It looks for the key of every message that it did not just sign.

**Test.** `TestTwinWhoseIDIsForgottenIsNotWrittenAgain`, which failed without the fix.

**Cost.** One more look-up for each message, in pages that the caller has just read.
