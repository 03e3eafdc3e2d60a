# An SOS can be slow to save

**Status.** Open: late

**For users.** An SOS can take over 5 s to save on a starved CPU, or at a shelter with over 8,192 connections that are not waiting for news. A dead sector in a full node's older `keys.*` can hold one start for a minute.

**Tests.** `TestKnownBugSaveWaitsForTwoSlowSyncs`, `TestKnownBugDeadSectorInAFullFoldersKeysHoldsItsStart`, `TestKnownBugAnSOSWaitsBehindTheHandshakesOfACrowdPastTheCap`.

**Notes.** A save syncs two files: it was late in 3 drills of 3 at ten times more work than cores, and `b099ad5` was not. [Connections](../open-pages-hold-up-sos.md), [the start](../dead-sector-holds-start.md).
