# A phone with a fast clock showed an order in force as expired

**Found by** a model tester, as a lead, and shown in Chromium with a clock five hours fast. The order was greyed, could be folded away, and made only a silent alert.

**Cause.** The page compared a notice's end with the browser's clock alone.

**Fix.** A notice has expired only if the node's clock says so too. The page takes that from the `Date` of each answer, and ignores a difference of under a minute.

**Test.** `TestPhoneWithAFastClockShowsAnOrderInForce`.

**Cost.** At a node whose clock is slow, an expired notice stays in force for that much longer, with its end shown, as it does in that node's `notice list`.
