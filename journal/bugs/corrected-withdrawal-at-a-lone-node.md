# A corrected withdrawal raised no alert at a node that had had no link

**Found by** a model tester (`lone_correction_is_unseen`).

**Cause.** The page waited for the node to catch up, so that a restored one would not sound old editions. A lone node never does.

**Fix.** Words of a withdrawal that she has never acknowledged are news at once. [An edition that comes back](order-returns-without-alert.md) still waits.

**Test.** `TestACorrectedWithdrawalIsAnAlertAtANodeThatHasHadNoLink`, which failed without it.
