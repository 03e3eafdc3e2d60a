# Status is rarely late on a full line

**Status.** Open: late

**For users.** On a full line of 10 kbit/s, some status is a few seconds late about one time in thirty.

**Tests.** `TestKnownBugStatusIsRarelyLateOnAFullNarrowLine`.

**Notes.** It was so on 1 draw of 36, which has not been traced. After a break the cause was [a survey under load](../new-link-overrates-its-line.md), and a line's first survey has no earlier rate to go by.
