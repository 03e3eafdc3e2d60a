# AwaitNews gave an earlier cursor during Close

**Found by** a model tester, in 20 of 86 closes.

**Cause.** It read the end of history after its wait, and a closed node gives zero.

**Fix.** It then fails as closed.

**Test.** `TestAwaitNewsGivesNoEarlierCursorWhileTheNodeCloses`, which races 30 closes.

**Cost.** None.
