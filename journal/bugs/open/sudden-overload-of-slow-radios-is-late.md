# A sudden overload of slow radios is late

**Status.** Open: late

**For users.** A sudden overload by many senders, on radios of under 0.1 Mbit/s, can make status some seconds late.

**Tests.** `TestKnownBugSuddenOverloadOfVerySlowRadiosIsLate`.

**Notes.** A sudden overload by many origins on radios of under 0.1 Mbit/s can make status some seconds late. [It came with one admission](../../design/one-admission.md#what-stands-in-the-way): about half the draws of one world, against none of 16.
