# A late poll voided the application's receipt

**Found by** a model tester (`cut_network_voids_receipt`): 409 from a sound disk, after a cut of 4 s.

**Cause.** TCP delivered a poll that had timed out after its retry. Its hand-over replaced the one that the application held.

**Fix.** The keeper remembers up to 16 hand-overs for one receipt, and takes the receipt of any. What the later ones took is reported as skipped.

**Test.** `TestAPollThatComesAfterItsRetryVoidsNoReceipt`.

**Cost.** They are only in memory, so a restart just then still costs a resume.
