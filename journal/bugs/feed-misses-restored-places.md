# Calls that a restore put back in their old places never reached the feed

**Found by** a tester (a model), with `feed_misses_calls_that_a_restore_brings_back.py`.

**Cause.** History got them back behind its followers, whose cursors stayed good. For two hours a doubt of the index gave them again by accident, which is why quick tests passed.

**Fix.** A start after `floodlight restore` that finds such files has followers start over.

**Test.** `TestFollowersStartOverOnceARestoreHasPutMessagesBackInTheirPlaces`.

**Cost.** They may start over needlessly after a restore into a full folder. A copy that is unpacked by hand leaves no sign, and is not covered.
