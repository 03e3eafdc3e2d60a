# A call that continued a lost one made a second row

**Partly open. Found by** a model tester, with `lost_call_continued_makes_two`.

**Cause and fix.** Nothing tied the two. The node now sends the caller's word `continued` to the old call, so that her end goes to both and its position is marked as stale (`TestHerCancelEndsALostCallWithTheOneThatContinuesIt`). Cancelling the old call at once would hide its words and its danger.

**One row.** [A desk now joins](../design/follow-ups.md) the old call into the new by itself (`TestALostCallAndTheOneThatContinuesItAreOneRow`, `TestADeskWhoseCallsNobodyReadsJoinsAContinuedOne`). A program may still join them the other way, and a split stands (`TestAClerkOutweighsADesksOwnJoin`).

**What failed.** Twice, readers made them one row with no desk's word. `joined_to` and the counts were released as following desks' words alone, and a checker that relies on that failed.

**Left.** After a wipe they are still two rows (`TestKnownBugACallFromBeforeAWipeAndTheOneThatContinuesItAreTwoRows`). The new call has another key, and its device and `continues` are public, so a stranger could send the same bytes to put her call under a false place. The lock's proof would tell them apart, but the wiped node lacks the lock when she calls again, and a published proof lets anyone end her call. A second lock that can sign would do, for about 43 bytes in each guest's SOS and 86 in the tie. That was weighed and not built. The desk's card now says what the new call claims, and leads to the old one (`TestADeskIsLedToTheCallThatAWipedNodesCallContinues`).

**Cost.** One more message. If she ends the call before the old one's updates have come back, the old one stays open.
