# With no inode for `spent`, a given-up log read as damage

**Found by** the store's model, in seed 78016064 at `c8c94a2e`. Messages of that log were fetched again, and so were in history twice.

**Cause.** The disk had no inodes, and no blank could be used. The log was deleted without `spent`, and a power cut came before any seal said so.

**Fix.** The log is renamed to `spent`, which needs no inode, and then emptied. If a stop comes in between, the next sweep empties it. `TestLogsThatGoOnADiskWithNoBlanksAreNoDamageAfterAPowerCut`. The seed passes with the fix put on its commit.

**Cost.** Until then, the limit does not count that one log. A disk that refuses even the rename is as before.
