# A full desk cannot close a call elsewhere

**Status.** Open: wrong

**For users.** A full desk that lacks a caller's latest update, or words too long for it to repeat, cannot close her call on other nodes. Give desks enough disk to keep everything.

**Tests.** `TestKnownBugADeskThatHasGivenUpTheLatestUpdateLeavesTheCallOpenElsewhere`.

**Notes.** [A desk that lacks a caller's latest update](../closes-left-open.md), or words that it has no room to repeat, cannot close her call elsewhere. Crews are shown that doubt. It may never have fetched it, or have thinned it first as status or for a slow clock. One attempt closed calls over unseen pleas. Fetch a call's words by its id.
