# A restore after damage leaves a message out

**Status.** Open: disk

**For users.** After damage and a restore onto a small folder, a node can say that it has every message while it lacks one of another node's.

**Tests.** `TestKnownBugRestoreOntoASmallFolderLeavesOutAMessageThatWasWrittenOff`.

**Notes.** After damage, a restore onto a small folder can leave out a message of another node that had been written off, while `status` says that it has all. [A pinned life](../../design/store-model.md#fresh-lives).
