# `inbox` prints again what a stand-in printed as the desk (open)

**Found by** a tester (a model), with `inbox_repeats_after_going_back.py`: 6 of 12 messages were printed twice. At `3aad1d37` all 12 were.

**Cause.** The stand-in takes its own backup again, and its key leads to the ledger that it had before it stood in.

**No fix was tried.** The command would have to merge that ledger with those of the node's earlier keys. To take the later one is not enough, since the same user may be reading the real desk with it.

**Test.** `TestKnownBugAStandInThatTakesItsKeyBackGoesBackToItsOldLedger`.
