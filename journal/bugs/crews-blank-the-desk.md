# Crews' pages blanked the desk

**Found by** a model tester (`crews_blank_the_desk`). With 200,000 calls and 300 crews' pages, 9 of the desk's 10 refreshes timed out.

**Cause.** Every role queued in the same rooms: for boards, calls, notices, acts and waits for news.

**Fix.** Each role has its own. The look-up that a guest's send needs no longer queues with pages.

**Test.** `TestNoRoleWaitsBehindAnothersReaders`.

**Cost.** More readers run at once.

## The crews still timed each other out

**Cause.** Each board passed over all calls, and the queue for that was longer than a page's 8 s of patience.

**Fix.** From 10,000 calls on, crews share a list for a second. If they ask for many different ones, each is kept longer, so that lists take half of the time at most.

**Test.** `TestCrewsShareALongListForASecond`. In one run each of the script, on a busy machine, 1,437 of 1,500 boards failed before, and none of 10,831 after. None of 10,068 failed when pages kept their own moments, as real ones do, and SOS came meanwhile.

**Cost.** There, a new call reaches a crew's list a second later, or more in a crowd. Its jobs, the calls shown and the notices are never old. A list that nobody has asked for yet still takes a whole pass, so hundreds of crews that sort by distance while they move can still time out. That is from reading, and no fix was tried: a list from a point nearby would not be nearest first.
