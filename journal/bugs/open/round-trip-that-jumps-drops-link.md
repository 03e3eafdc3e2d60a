# A round trip that jumps drops a link

**Status.** Open: late

**For users.** A link whose round trip jumps to 2.5 s is made anew, so status can be late.

**Tests.** `TestKnownBugPathThatSuddenlyGrowsLongLosesItsLink`.

**Notes.** [A round trip that jumps to 2.5 s](../new-link-on-long-path-drops.md) drops the link, and a burst of status behind the new dial was a second late in 2 runs of 8. The new link now stays, and SOS are on time. To wait out such a jump would slow the mending of every real break.
