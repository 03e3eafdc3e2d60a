# A call that continued a lost one made a second row

**Partly open. Found by** a model tester, with `lost_call_continued_makes_two`.

**Cause and fix.** Nothing tied the two. The node now sends the caller's word `continued` to the old call, so that her end goes to both and its position is marked as stale (`TestHerCancelEndsALostCallWithTheOneThatContinuesIt`). Cancelling the old call at once would hide its words and its danger.

**Left.** They are two rows until a desk joins them (`TestKnownBugALostCallAndTheOneThatContinuesItAreTwoRows`). Making them one worked, and was undone: `joined_to` and the counts were released as following desks' words alone, and a checker that relies on that failed. A second attempt gave the tie as a new key, `continued_in`. It passed the script, but still changed the released counts, and refused a desk's join of the new call into the old as a ring. It was not kept.

**Cost.** One more message. If she ends the call before the old one's updates have come back, the old one stays open.
