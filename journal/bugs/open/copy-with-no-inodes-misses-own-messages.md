# A copy with no inodes misses own messages

**Status.** Open: disk

**For users.** While a disk has no inodes, `cp` of a running node can miss its own messages, if it takes over a minute or the node is busy. Use `floodlight backup`.

**Tests.** `TestKnownBugCopyMissesOwnMessagesWhoseInodesAreNeeded`; the store's model excuses it.

**Notes.** While a disk has no inodes, `cp` of a running node can miss its own messages, if it takes over a minute or the node needs new files meanwhile. [The full account](../copy-misses-packed-files.md). One file of own messages for many segments would need no new inode.
