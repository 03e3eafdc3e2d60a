# A slow clock overstates a wait

**Status.** Open: wrong

**For users.** A late call from a slow clock shows too long a wait, marked "?", while its node is cut off from the desk. So it does if that node is no station, hears no desk that it trusts, and has restarted since or hears mostly slow clocks. Name shelters as stations, and set their clocks.

**Tests.** `TestKnownBugLateCallFromASlowClockOverstatesItsWait`.

**Notes.** A call that comes in a catch-up from a slow clock overstates its wait, which is marked, while its node is cut off from the desk, or is no station, hears no desk that it trusts, and has restarted since or hears mostly slow clocks. [Fixed where the two hear each other](../slow-clock-overstates-wait.md). Only a relay's unsigned word could say more.
