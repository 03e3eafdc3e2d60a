# Linked stations lacked a withdrawal for minutes

**Found by** a model tester, in a browser. It followed several quick edits of the order.

**Cause.** The edits had used up the stations' ration for news.

**Fix.** The end of an order may also use the ration for a desk's receipts, which is one word in 10 s.

**Test.** `TestAWithdrawalAfterQuickEditsGetsItsReceiptAtOnce`, which failed before.
