# A retry gets another id

**Status.** Open: wrong

**For users.** A node that has lost the first try gives a retried act another id. If its station's name has changed too, a retried call or check-in becomes a second one. So does a guest's call that was first tried before its node's upgrade.

**Tests.** `TestKnownBugAnActGetsAnotherIDAtANodeThatLostItsFirstTry`, `TestKnownBugARetryIsASecondCallAtANodeThatLostBothItAndItsName`.

**Notes.** A node that has lost the first try gives a retried act another id. If its station's name has changed too, a retried call or check-in becomes a second one. So does a guest's call that was first tried at an earlier release, [for its lock](../cancel-after-wipe-untold.md). [The full account](../retry-after-station-set.md).
