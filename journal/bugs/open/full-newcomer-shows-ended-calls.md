# A full newcomer shows ended calls

**Status.** Open: wrong

**For users.** A newcomer that fills up from several phones' histories can show ended calls as open. Give it room.

**Tests.** `TestKnownBugNewcomerThatFillsUpFromSeveralHoldersShowsEndedCalls`.

**Notes.** A newcomer that fills up from several phones' histories shows some ended calls as open: 94 of 23,438 in that village. [It fetches calls older than ends that it has passed over or given up](../village.md#ended-calls-show-as-open). One fix was tried, and failed.
