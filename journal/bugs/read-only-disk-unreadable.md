# On a disk that had gone read-only, a node could read none of its history

**Found by** a model tester, on ext4 that was aborted under a running node.

**How it showed.** With 77 segments, history gave 503 for a minute, and then 152 of 8,025 messages. A newcomer got none of the node's 20 own SOS.

**Cause.** Only 64 files stay open, and every file was opened for writing. Each failed open also closed another file, as if the process had run out of them.

**Fix.** After EROFS a file is opened for reading. Its writes give that error.

**Test.** `TestFileOnADiskThatHasGoneReadOnlyCanBeRead`, and the tester's script.

**Cost.** None.

**Test today.** `TestFolderOnAReadOnlyDiskIsLockedAndRead`. The tests that are named above are gone.
