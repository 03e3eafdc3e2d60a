# A desk with ample room said that it needed more disk

**Found by** a model tester (`roomy_desk_asks_for_disk`).

**Cause.** The new warning and `calls_cut` went by `sos_kept_since`, which is also set when only its neighbours have given up calls.

**Fix.** The warning says that it may be this node or another. The metric also needs the node to be full, or to have given something up.

**Test.** `TestADeskWhoseNeighboursHaveGivenUpCallsAsksForNoDisk`, which failed without it.
