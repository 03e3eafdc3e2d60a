# A running copy of a crowded folder missed own messages (partly fixed)

**Found by** the store's model, in seed 78018380 at `c8c94a2e`. The copy took under 3 s.

**Cause.** Packed files stay for a copy that has not heard of their pack. But they went at once if they took over a sixteenth of the limit, or if own messages had crowded others' out, whether or not any write needed their room.

**Fix.** They stay for a minute after the pack, unless a write waits for room, the disk is full, or only they keep others' messages out. `TestCopyOfATinyFolderHasAllOwnMessagesThoughTheyArePacked`. The seed passes with the fix put on its commit.

**Left.** A longer copy, or one during which their room is needed: `TestKnownBugCopyMissesOwnMessagesWhosePackedFilesAreInTheWay`. As [with no inodes](copy-misses-packed-files.md), only a file of own messages that is never replaced would mend that.

**Cost.** A crowded folder has that much less room for others' messages for a minute.
