# A starved server closed a request that had arrived

**Found by** a run of CI at a load of 136 on 32 cores. One of 372 sends in `TestWaitingStatusLeavesRoomForAnSOSAndIsAnsweredAtAStop` got no answer, and was not stored. An SOS could have met the same.

**Cause.** At its cap the server closes the connection whose client has kept it waiting. It took its own delay for the client's in three places:
- A read had emptied the socket, and its goroutine had not run since.
- Go's server watches for a client that leaves, with a read that begins before the handler does. That passed for a wait for the request.
- A write had begun, and had not yet reached the socket. Here the message was saved and its answer lost.

**Fix.** A client is stalled only if the socket shows that it is its turn. The server waits for bytes without taking them, and stops listening before it takes any. A read with no deadline expects nothing. A write is stalled only while the socket has no room.
Windows has no such look at a socket here, so there the first and third remain.

**Test.** `TestARequestThatHasArrivedIsNeverClosedToMakeRoom` holds the server up at each place, and three of its four cases failed before. With twelve copies on one core the burst's test failed 7 of 192 runs before, and none of 192 after.

**Wrong guesses.**
- I blamed the test's client, which could indeed stay silent, and had it write each request before the next was accepted. The test then passed because it never reached the cap. A reviewer, who was a model, showed that by two mutations. Now the whole burst is queued before the server starts, and both fail it.
- The time since the last packet does not help: a request that has sat in the listen queue is old too.
- I tried to demand some 429s of the burst. That is wrong, since a status whose wait is ended is saved unless the mesh is full. So no test of the API notices if it stops passing its bound on waiting statuses to the node.

**Cost.** One `poll` and two turns at the doorman's lock for each read of a request.
