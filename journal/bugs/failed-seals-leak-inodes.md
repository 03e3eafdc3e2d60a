# Failed seals used up the inodes, and an SOS was refused

**Found by** the store's model, in seed 75002557 of the lives on a disk of blocks.

**Cause.** A seal leaves an empty file where its draft was, for copies that are under way. If it then failed, nothing deleted that before the next start, and each try had a new name.

**Fix.** A failed one deletes it.

**Test.** `TestSealsThatFailLeaveNoDraftsBehind`, which failed without the fix.
