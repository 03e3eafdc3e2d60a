# A stall makes a slow line refuse status

**Status.** Open: late

**For users.** On a machine that is far short of CPU, a slow line can have status refused for minutes that it has room for. SOS still cross.

**Tests.** `TestKnownBugStallsDuringASurveyLeaveALineFarTooSlow`, for the likely cause. Real nodes showed the bug in 2 runs, and 5 more at 100 kbit/s did not.

**Notes.** On a machine that is far short of CPU, [a slow line](../../design/thin-lines.md#where-it-stands) can have status refused that it has room for, for minutes. Not traced. A survey that a stall has spoilt probably stands until the next, 1 to 16 minutes later. One that halves the rate could be repeated at once.
