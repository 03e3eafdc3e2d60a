# A live message waited behind backlog for a slow, full disk

**Found by** the outside check, in the act "boat" on a busy disk. A 1 MB relay wrote 25 messages a second, and showed live ones 36 s late.

**Cause.** What the disk refused was written in order of arrival, SOS first, and new backlog took each bit of room at once.

**Fix.** Live messages go first, and then the newest that a search found in time. While one waits and the disk is making room, backlog leaves that room alone. A live message is no longer marked late for such a wait. The first version could empty the spill with no write, and so with no sync to end it: the outside check caught a relay saying `catching_up` for good.

**Test.** `TestLiveMessageReachesASlowDiskAheadOfBacklog`: 0 of 4 without the fix.

**Cost.** Live status can get the first room ahead of old SOS. Missed backlog that has become too old to keep is not written any more, but what is still wanted goes at the pace of the disk.
