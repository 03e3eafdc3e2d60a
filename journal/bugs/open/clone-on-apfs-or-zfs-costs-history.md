# A clone on APFS or ZFS costs history

**Status.** Open: disk

**For users.** On APFS or ZFS, a clone of a folder that takes most of its disk makes the node give up others' messages. Use `floodlight backup`, to another disk.

**Tests.** `TestKnownBugCloneThatTheSystemDoesNotTellOfCostsHistory`, on a model of such a disk.

**Notes.** [Only Linux is asked for clones](../../design/room.md#what-is-forced). macOS may tell, and ZFS may not.
