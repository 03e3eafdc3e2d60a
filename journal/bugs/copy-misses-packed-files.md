# With no inodes, a running copy misses own messages (partly fixed)

**Found by** the store's model, as a cost of [saving SOS with no inodes](no-inodes-refuse-sos.md).

**Cause.** `cp` lists the folder first. The node then packs some files of own messages and deletes them for their inodes, and the list lacks the pack.

**Fix.** Packed files now stay for a minute, unless a file cannot be made even from a blank. `TestCopyHasAllOwnMessagesWhileADiskWithNoInodesHasBlanks`.

**Left.** A longer copy, or a node that needs the inodes sooner: `TestKnownBugCopyMissesOwnMessagesWhoseInodesAreNeeded`. `cp` then reports a file that has vanished. While each segment has a file of own messages, the node must choose between that copy and later SOS, since a copy may read any name last.

**Not built.** To wait for longer only refuses others' SOS for longer. A hard link from the old name to the pack frees an inode on ext4 but not on tmpfs, and each copy would get the pack many times over. One file for many segments is a new format.

**Cost.** With no inodes, the blanks are made again up to a minute later.
