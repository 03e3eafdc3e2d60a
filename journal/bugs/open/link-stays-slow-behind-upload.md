# A link stays slow behind an upload

**Status.** Open: late

**For users.** A link can stay slow behind somebody's upload on the same network, so that status is late.

**Tests.** `TestKnownBugRadioThatIsTakenForSlowStaysStarvedBehindAQueue`.

**Notes.** [A link behind somebody's upload](../grown-round-trip-starves-link.md) can stay starved if a radio is taken for slow: status was late in 1 run of 5. One cause is fixed. Time the radio apart from the queue. Not built.
