# A program that fills the disk keeps an SOS out

**Status.** Open: lost

**For users.** On APFS or ZFS, or just after a snapshot on XFS or btrfs, a program that keeps filling the disk can keep an SOS out. Give the node a disk of its own.

**Tests.** `TestKnownBugRivalKeepsSOSOutWhereEveryWriteNeedsRoom`.

**Notes.** [The full account](../busy-filler-on-xfs.md#what-is-left). No write goes in place there. macOS has a call that sets room aside.
