# A fast clock voided receipts

**Found by** a model tester (`fast_clock_voids_receipts`). A desk 5 hours fast neither gave nor wanted one for an order of 2 hours.

**Cause.** The roll judged expiry by the node's clock alone, and the pages by the issuer's too.

**Fix.** The roll allows for how far the issuer's clock was behind when the order was heard.

**Test.** `TestAFastClockGivesAndWantsReceiptsForWhatItShows`, which failed before.

**A wrong guess.** Going by the list of notices changed nothing, since that has the same clock.

**What is left.** An order that comes in a catch-up says nothing of the clocks.
