# One follower printed calls twice after a wipe

**Found by** a model tester (`inbox_repeats_after_wipe_and_restore`).

**Cause.** `inbox --follow` began a new ledger for the wiped node.

**Fix.** It keeps the one that it has for a node that has none.

**Test.** `TestAFollowerKeepsItsLedgerAcrossAWipe`.

**Cost.** None.
