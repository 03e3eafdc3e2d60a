# An old full folder loses status in its upgrade

**Status.** Open: disk

**For users.** Off Linux or on FAT, a full folder of version 1 gives up too much status after its upgrade. Make room first.

**Tests.** `TestKnownBugLongLogThatCanOnlyBeCutGivesUpStatusOutOfTurn`.

**Notes.** Where a file cannot have holes, as off Linux or on FAT, [a log of format 1 that fills its disk](../../design/upgrade.md#a-long-log-that-can-only-be-cut) loses about three times as much status after its upgrade, and not the oldest first. Every SOS and the newest messages stayed. Strict order lost SOS and refused sends.
