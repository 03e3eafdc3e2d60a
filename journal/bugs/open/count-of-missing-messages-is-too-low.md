# The count of missing messages is too low

**Status.** Open: wrong

**For users.** `missing` can be too low during a catch-up. Go by `catching_up`.

**Tests.** `TestKnownBugASearchUnderratesADifferenceBelowASharedStretch`.

**Notes.** [The full account](../missing-when-groups-meet.md). [Samples were undone](../samples-fetch-oldest-first.md). Sample without fetching.
