# Hubs in series are late

**Status.** Open: late

**For users.** Messages can be late across several hubs in a row, each the only way in for more nodes than it has links. Add a second way in.

**Tests.** `TestKnownBugHubsInSeriesAreLate`.

**Notes.** [Hubs in series](../hubs-in-series.md) are late on 9 seeds of 100. A link between hubs that is worth less cured that, and made `rooftops` and `aachen` worse.
