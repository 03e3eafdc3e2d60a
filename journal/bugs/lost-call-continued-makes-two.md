# A call that continued a lost one made a second row

**Found by** a model tester, with `lost_call_continued_makes_two`.

**Cause and fix.** Nothing tied the two. The node now sends the caller's own `join` of the old call into the new. Readers count it only between calls of one phone. Her end goes to both. Cancelling the old call was considered, and would hide its words and its danger.

**Test.** `TestALostCallAndTheOneThatContinuesItAreOneRow`. **Cost.** One more message. Earlier releases show two rows. If she ends the call before the old one's updates have come back, the old one stays open.
