# Crews' pages blanked the desk

**Found by** a model tester (`crews_blank_the_desk`). With 200,000 calls and 300 crews' pages, 9 of the desk's 10 refreshes timed out.

**Cause.** Every role queued in the same rooms: for boards, calls, notices, acts and waits for news.

**Fix.** Each role has its own. The look-up that a guest's send needs no longer queues with pages.

**Test.** `TestNoRoleWaitsBehindAnothersReaders`.

**Cost.** More readers run at once. Those 300 crews still keep each other waiting, since each board scans all calls.
