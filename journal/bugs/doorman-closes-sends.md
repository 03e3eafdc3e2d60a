# A starved server closed sends that had arrived

**Found by** the outside check's act `burst`, on a starved machine: 15 sends got "connection reset".

**Cause.** At the cap, the wait for a request was counted from the accept, also when all of it lay in the socket and the server had not had the CPU for 350 ms.

**Fix.** A connection that is awaited is closed only while the server is in a read, and the socket is empty. Windows has only the first of those two checks.

**Test.** `TestARequestThatHasArrivedIsNeverClosedToMakeRoom`. **Cost.** One system call for each connection that is about to be closed.
