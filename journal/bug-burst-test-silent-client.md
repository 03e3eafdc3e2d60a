# The test of a burst of status failed on a busy machine

**Found by** a run of CI at a load of 136 on 32 cores. One of 372 sends in `TestWaitingStatusLeavesRoomForAnSOSAndIsAnsweredAtAStop` got no answer, and was not stored.

**Cause.** The test's. Its client dials in one goroutine and writes in another, so a starved one can stay silent for 350 ms on an open connection. At its cap the server closes such a connection, as [the manual](../docs/api.md) says.
My other guess was a send that had not yet been accepted at the stop. The errors' times ruled that out: they came a second or more before it.

**Fix.** The server is given each connection once its request has been written. The burst, its size and every assertion are as they were, so a server that closes a request which has arrived still fails.
With twelve copies on one core, 16 of 48 runs failed before, and none of 96 after.

**Cost.** None: the product is unchanged.
