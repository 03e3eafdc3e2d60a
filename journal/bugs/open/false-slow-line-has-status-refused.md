# A false slow line has status refused

**Status.** Open: abuse

**For users.** A node that claims to be a slow line can have nearly all status refused, everywhere.

**Tests.** `TestKnownBugFalseWordOfASlowLineHasStatusRefused`. `TestFalseWordOfNoRoomLeavesTheFloor` holds the floor.

**Notes.** A node that claims to be a narrow only way can leave the whole mesh 200 bytes a second of status. The floor was a fiftieth of a radio. [A real line of 5 kbit/s](../../design/thin-lines.md) looks the same, and there the promise of reach wins.
