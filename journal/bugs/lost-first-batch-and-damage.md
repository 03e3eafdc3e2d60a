# A message of an application's lost first batch was never handed over

**Found by** the store's model, in seed 70401400.

**Cause.** If damage takes a message of the latest batch, the receipt before that batch is refused, since the application could not read the message in its gap. A first request has no receipt, and that was always accepted.

**Fix.** The mark then refuses an empty receipt too, until the next hand-over. The resume that follows hands over all that the application lacks.

**Test.** `TestMessageOfALostFirstBatchIsHandedOverThoughDamageTookIt`, which failed without the fix.

**Cost.** A program that never shows a receipt, against the manual, must resume after such damage. Earlier releases read the mark as before.
