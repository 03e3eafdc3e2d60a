# Sparing the latest message reopened a cancelled call

**Found by** a tester, a model, on real nodes. It came with [a fix](given-up-at-end-of-history.md), and was never released.

**How it showed.** A catch-up brought a caller's cancel and then her earlier update. Under a limit that own messages filled, the cancel went and the update stayed, so the call was open again.

**Cause.** All words on a call draw one lot so that none outlasts a later one. The latest arrival was spared outside that lot.

**Fix.** Only a plain status is spared: no SOS, no word on a call, and no order.

**Test.** `TestNoCallOrOrderIsSparedForBeingTheLatest`.

**Cost.** What is given up after the last plain status is again not counted for a follower, in that state.
