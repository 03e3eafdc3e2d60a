# A clock that is set back is not heard

**Status.** Open: missing

**For users.** A node so full that it has forgotten a span of time misses notices from a clock that was set back into that span. It misses any message from there, if the sender has heard nobody else and has no link to a right clock.

**Tests.** `TestKnownBugClockThatIsSetBackIsNotCaughtUpOn`.

**Notes.** A node that has forgotten a span of time misses notices from a clock that was set back into it, and any message if that sender has lately heard nobody else and has no link to a right clock. [Such a sender](../clock-set-back-unheard.md) cannot tell that its clock was right before.
