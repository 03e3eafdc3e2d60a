# A slow line or radio is measured as faster than it is

**Status.** Open: late

**For users.** About one time in twenty, a line of 3 kbit/s is not taken for thin at first, and most status is then refused for a minute or two. About one time in fifty, a phone on Bluetooth that alone joins two groups lets status come late, and rarely by many minutes.

**Tests.** `TestKnownBugThinLineIsMeasuredAsWiderAndHoldsBackStatus`, `TestKnownBugSlowPhoneThatJoinsTwoGroupsOverratesItsRadio`.

**Notes.** A survey times its padding against a bare probe, and at a link's start that probe may itself have waited. A line of 375 bytes a second was then measured at over 550 on 9 draws of 300, and a radio of 12.5 KB a second at 38 and 50 in two traced runs.
To take the bare probe's own queue off the padding mended the line's tail, but made the median a fifth too low. To ask that two bare probes agree left 5 of 300, and did nothing for the radio. A bare probe after the padding was not tried.
