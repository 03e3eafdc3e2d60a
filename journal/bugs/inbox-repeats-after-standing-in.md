# `inbox` printed again what a stand-in had printed as the desk

**Found by** a tester (a model), with `inbox_repeats_after_going_back.py`: 6 of 12 messages were printed twice.

**Cause.** The stand-in takes its own backup again, and its key leads to the ledger that it had before it stood in.

**Fix.** A run leaves a sign beside the ledger of each earlier key of its node. When the node is back under that key, that ledger takes in the other's ids, once.

**Not taken.** To go on with the later ledger, or to merge at each run, would mix two inboxes for good, since the same user may be reading the real desk with it.

**Left.** An earlier release leaves no sign, so what only that printed for a stand-in is printed again.

**Test.** `TestAStandInThatTakesItsKeyBackRepeatsNothing`, which failed before.
