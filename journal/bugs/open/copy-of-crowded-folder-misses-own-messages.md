# A copy of a crowded folder misses own messages

**Status.** Open: disk

**For users.** `cp` of a running node whose own messages crowd its limit can miss some of them, if it takes over a minute or the node needs room meanwhile. Use `floodlight backup`.

**Tests.** `TestKnownBugCopyMissesOwnMessagesWhosePackedFilesAreInTheWay`.

**Notes.** [The full account](../copy-of-a-crowded-folder.md). The same file of own messages for many segments would mend it.
