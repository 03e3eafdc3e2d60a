# A start on a disk with no inodes passed its limit by 3%

**Found by** the store's model, in seed 70401561 of the lives on a disk of blocks.

**Cause.** It merged packs in all the room that was left, and did not count the copies that the seals of its replayed segments were about to write.

**Fix.** It leaves twice those logs' size for them.

**Test.** None of its own. That seed failed without the fix, and passes with it.
