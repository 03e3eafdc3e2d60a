# A sudden overload of slow radios is late

**Status.** Open: late

**For users.** A sudden overload by many senders, on radios of under 0.1 Mbit/s, can make status some seconds late.

**Tests.** `TestKnownBugSuddenOverloadOfVerySlowRadiosIsLate`.

**Notes.** [World `overload` 3](../../design/slow-radios.md) breaks reach on 6 draws of 96, and on 4 at `d15e774e`. In the three that were traced the mesh broke into two camps, each of which took the whole room. To believe a smaller loss of phones did not help.
