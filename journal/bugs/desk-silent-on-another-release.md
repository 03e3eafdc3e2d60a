# Beside a node of another release, the desk said only that it was cut off

**Found by** a model tester, in a browser.

**Cause.** Only the log and `floodlight status` named the cause. The manual's remedy for that alarm is to mend the network.

**Fix.** The screen names it too. Residents' and crews' pages do not.

**Tests.** `TestADeskSaysThatANodeInRangeRunsAnotherRelease`, which failed without it.
