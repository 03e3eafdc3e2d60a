# A desk that was catching up reopened duplicates for news that followed its close

**Found by** a model tester, with `catch_up_reopens_duplicates`. It came with [the desk's own acts](../design/follow-ups.md), and was never released.

**Cause.** Only her first update after a close is marked `after_end`, since the call is then open again. A catch-up may bring a later one first, which the desk took for one that had crossed its close.

**Fix.** While the desk is catching up and lacks some of her updates, it reopens nothing (`TestADeskThatIsCatchingUpWaitsForHerEarlierUpdates`). To mark her later updates too would hide a second close that they did cross.

**Cost.** If the missing update never comes, the duplicates open with the first message after the catch-up.

**Left.** A full desk that gets only her later updates still reopens the row. This is from reading.
