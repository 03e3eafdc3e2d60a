# Overloaded worlds of unequal radios are late

**Status.** Open: late

**For users.** Where an overloaded mesh of unequal radios splits and joins again, messages can be late. All arrive.

**Tests.** `TestKnownBugOverloadedWorldsOfUnequalRadiosAreLate`.

**Notes.** [A few overloaded random worlds](../../design/plentiful-air.md#late-random-worlds) are late: 3 of 585, against 1 at `1340687`. Run to its end, `unequal` 7140 breaks reach 23,095 times. All arrive. Pieces admit their fill and then merge. One slow phone's case is not traced.
