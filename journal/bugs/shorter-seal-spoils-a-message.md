# A shorter seal spoilt the message before it

**Found by** the store's model. In seed 77002052 a synced message was lost from a sound disk, and in 77006367 the store wrote at offset -1. `8177236a` has the same code.

**Cause.** A sync with no records writes its seal over the last one, which is not yet durable. If the new one was shorter, the store kept the old one's bytes, and the next sync wrote those again, too far back.

**Fix.** It keeps the seal that it has written.

**Test.** `TestShorterSealSpoilsNoMessageBeforeIt`, which failed without the fix.

**Wrong guess.** A failed sync that another caller had swallowed. That life had none.
