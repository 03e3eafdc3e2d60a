# An SOS waited behind readers

**Found by** a model tester, and by the outside check's act `crowd`, which failed now and then on a loaded machine.

**How it showed.** A node with 600,000 calls was restarted beside 300 open pages. An SOS took 19 to 21 s. In `crowd`, 300 readers of history held one for over 5 s.

**Cause.** The doorman closed only connections that waited for their client. Those that waited for the node, at the index's lock or for a
turn at history, were never closed and had no bound, so they held all 256.

**Fix.** Whatever waits for the node does so in a small room (`internal/api/room.go`), and at the cap the doorman closes the newest request
that queues for one. The rooms, the viewers and the waiting statuses together hold fewer connections than there are.

**Tried first.** A fixed bound on the queue, with a 503 beyond it. That refuses readers on a server that still has connections to spare, and ends followers.

**Test.** `TestReadersThatWaitForTheNodeCannotCrowdOutASend`.

**Cost.** At the cap, once the queue is 350 ms old, new readers have their connections closed. Below it nothing is refused.
