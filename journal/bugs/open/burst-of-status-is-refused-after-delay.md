# A burst of status is refused after a delay

**Status.** Open: late

**For users.** While a small mesh tells of a delay of 7 s or more, nearly all of a large burst of status is refused. Send it again.

**Tests.** `TestKnownBugBurstThatHasEndedIsRefusedWhileANeighbourTellsOfALongDelay`.

**Notes.** While a small mesh tells of a delay of 7 s or more, nearly all of a burst of status that has ended is refused, where `b099ad5` saved a fifth. [The full account](../../design/eased-tests.md#left-to-try). It began at 10 s until [one admission](../../design/one-admission.md), which saves a fifteenth at 7 and 9 s.
