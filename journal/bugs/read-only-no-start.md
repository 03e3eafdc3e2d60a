# A node did not start on a read-only disk

**Found by** a tester, a model, on ext4 that was remounted read-only. The start failed with "open …/lock: read-only file system". So a node [passed on its history from such a disk](read-only-disk-unreadable.md) only until it was restarted.

**Cause.** `vfs.Lock` opened `lock` for writing. I expected more writes behind that one, but a start already outlasts those.

**Fix.** It locks that file through a handle for reading. That alone would have been worse than the bug: a node that started a moment before its disk became writable would have refused every SOS until a restart.
So a file that was opened for reading is opened anew for each change.

**Test.** `TestFolderOnAReadOnlyDiskIsLocked`, on a mount of its own, and `TestFileOnADiskThatHasGoneReadOnlyCanBeRead`. On real ext4 a node started, gave a newcomer its 220 messages, relayed 10 more, and refused a send and the inbox with the cause.
After a remount it saved again without a restart, and handed nothing over twice.

**Cost.** After such a start each write to the first segment costs an open.

**Later.** Another tester, a model, found starts that were still refused there: with no `lock`, with [no index files](no-start-without-derived-files.md), and with [a segment that had yet to be cut](full-btrfs-no-start.md#restores).
The lock on the folder itself now does for the first, which the same test shows. A release that knows only the file would not see it once the disk is writable.

**Test today.** `TestNodeStartsOnADiskThatTakesNoWritesAndSavesOnceItDoes` and `TestFolderOnAReadOnlyDiskIsLockedAndRead`. The tests that are named above are gone.
