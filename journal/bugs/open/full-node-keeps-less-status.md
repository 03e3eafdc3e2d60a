# A full node keeps less status

**Status.** Open: speed

**For users.** A full node keeps less status than it could, and gives that room to SOS. Give it more room.

**Tests.** `TestKnownBugFullFolderKeepsLessStatusThanAnEarlierRelease`.

**Notes.** A full node keeps less status than `b099ad5` did. [It gives that room to SOS](../../design/eased-tests.md#left-to-try).
