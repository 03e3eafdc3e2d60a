# An order was lost while the room to mend it was being freed

**Found by** the store's model, in seed 50028969 just before 4a331e1f.

**Cause.** The order's own file had a dead sector, and the disk filled. Other files went first, [as they should](dead-copy-on-a-full-disk.md). But they were all given up in one pass, and with none left to give, the log went too, before their deletion had freed a byte.

**Fix.** The log waits while that deletion, or the writing of the copy, is under way.

**Test.** `TestOrderWithADeadSectorIsWrittenAgainInTheRoomThatIsBeingFreed`. Its first form passed without the fix, since the lot had drawn that order.

**Cost.** An SOS that needs that log's room waits for the copy, within the same five seconds. If the freed room is not enough, the log still goes.
