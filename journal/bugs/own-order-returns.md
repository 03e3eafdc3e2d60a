# A desk gave up the withdrawal of its own order

**Found by** a model tester. The order was in force again.

**Cause.** Own messages never go, and withdrawals rank below orders in force.

**Fix.** What replaces an own edition ranks first.

**Test.** `TestWithdrawalOfAnOwnOrderOutlastsAFloodOfItsOffice`.
