# A cut-off shelter lacked no withdrawal

**Found by** a model tester (`withdrawal_not_lacked`). It had the order, but was cut off before its receipt went.

**Cause.** A withdrawal counted only after a receipt for the order.

**Fix.** It also counts for a station that has not spoken since.

**Test.** `TestAStationLacksAWithdrawalUntilItSpeaksAgain`, which failed before.

**Cost.** A dead station lacks the withdrawals of orders that it never had.
