# A disk with no inodes refuses an SOS

**Status.** Open: disk

**For users.** A disk with no inodes can refuse an SOS while others' latest messages take them. Several faults at once on a full disk can rarely refuse one too, or hold it up.

**Tests.** `TestKnownBugLogWithNoKeysKeepsAnSOSOutOfADiskWithNoInodes`, `TestKnownBugSOSWaitsForALogThatADeadSectorKeeps`; no test for the rest.

**Notes.** A disk with no inodes refuses an SOS while only logs with no keys could go. Several faults at once on a full disk can refuse one too, or hold it up. [Traced in part, and no fix tried](../last-lives.md). [The second](../../design/store-model.md#fresh-lives) is a pinned life.
