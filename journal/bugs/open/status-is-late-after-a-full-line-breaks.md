# Status is late after a full line has broken

**Status.** Open: late

**For users.** If a full line of 10 kbit/s breaks and comes back, some status is a few seconds late about one time in fifteen.

**Tests.** `TestKnownBugStatusIsLateAfterAFullNarrowLineHasBroken`.

**Notes.** It was so on 5 draws of 72, and on 2 of 36 more. With no break, it was on 1 of 36. It has not been traced.
