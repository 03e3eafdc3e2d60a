# A station whose clock was set back hid how slow it was

**Found by** a model that ran the tests of `rescue`. A late call that had waited 10 minutes showed 15, or 5 hours. It came with [the dates that do not go back](clock-set-back-unheard.md), and was never released.

**Cause.** A desk reads a station's clock from the dates of its live words. Those were now dated after the station's earlier messages, and no longer by the clock that had dated the call.

**Wrong guess.** That the change to the waits, which landed beside it, was at fault.

**Fix.** A station's word keeps the clock's date, as a notice does.

**Test.** `TestACallFromASlowClockDoesNotJumpTheQueue`, which failed.

**Cost.** As in `8177236a`, a node that has forgotten that time does not catch up on such words. A late call that was itself dated ahead is corrected too far, or not at all. Its wait is marked as unsure, and no test has that case.
