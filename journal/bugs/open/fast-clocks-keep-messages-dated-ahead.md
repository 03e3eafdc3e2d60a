# Fast clocks keep messages dated ahead

**Status.** Open: wrong

**For users.** If a node and most that it has heard had fast clocks, its messages are still dated ahead after its clock is put right. So they are while most of its neighbours' clocks are fast. A desk that gets such a call late shows too short a wait, marked "?".

**Tests.** `TestKnownBugFastClockThatIsPutRightKeepsItsDatesAmongOtherFastOnes`.

**Notes.** If a node and most that it has heard had fast clocks, its messages are still dated ahead after its clock is put right. So they are while most of its neighbours' clocks are fast. A late call then understates its wait. `8177236a` dated them rightly. [A fix was undone](../fast-clocks-stay-fast.md), since it hid an SOS from clocks that had been set back together. A second message could carry the clock's date.
