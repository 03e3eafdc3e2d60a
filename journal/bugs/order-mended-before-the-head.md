# An order that was mended on a full disk was given up after a kill

**Found by** the store's model, in seed 78000213 at `c8c94a2e`.

**Cause.** A start had no room for its head. Its audit wrote a damaged order again under that start's name, which no head on the disk had. So the next start took the file for another history's, and deleted it, since the ledger had its key.

**Fix.** Until the head is written, an audit names files after the start before. The other chores already wait for the head, but readers wait for an audit. `TestOrderThatIsMendedBeforeTheHeadHasRoomOutlivesAKill`. The seed passes with the fix put on its commit.

**Cost.** None known.
