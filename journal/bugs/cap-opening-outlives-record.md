# At a full spare desk an order outlasted its Cancel

**Found by** a model tester, as a regression of [the fix for a Cancel amid its order](cap-end-amid-order.md). It was never released. Of 60 orders, 9 stood after a Cancel in other words, with exit code 1.

**Cause.** A full node keeps withdrawals by lot, one by one. Where it kept an opening and gave up the record, a whole order passed for one that was cut off.

**Fix.** An opening counts only while the node has every SOS since. A withdrawal of no notice is now marked `partial` as a notice is, which says so. The tester's script then left 0 of 120.

**Test.** `TestAnOpeningWhoseRecordMayHaveBeenGivenUpHoldsNoEndUp`.

**Cost.** An order that was cut off, and is not repeated before its node has given up SOS of that time, can still be ended wholly by a Cancel for a part.

**Test today.** `TestAFullPhoneWithNoRoomForACancelDoubtsItsOrder`, only in part: its full node is a phone, and not the desk that reads the Cancel. The tests that are named above are gone.
