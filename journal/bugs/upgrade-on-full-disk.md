# An upgrade on a full disk did not start, or never thinned

**Found by** a model tester. Soon every SOS got 507.

**Cause.** The header needed a new block. The one long segment was never closed, and a split needed more room than there was.

**Fix.** Headers are written in place. A long segment is closed even on a cramped disk, the claim ahead shrinks, and pieces fit the room.

**Test.** `TestFolderThatFillsItsDiskIsThinned`.

**What went wrong on the way.** Each piece wastes part of a block, so splitting alone used up 256 KB. The pieces so far are now thinned first.

**Cost.** The first pieces to be thinned are the newest.

**Test today.** `TestADiskTooFullForOneStepGivesUpTheOldestAndGoesOn`. The tests that are named above are gone.
