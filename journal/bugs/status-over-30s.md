# A status waited over 30 s on a starved node

**Found by** the outside check's act `burst`, on a machine that was starved of CPU.

**Cause.** Its 26 s in line were counted from when the node came to read it. Before that it could lie in the listen queue for seconds.

**Fix.** The server asks the system how long ago the request's last byte came. 27 s after that the status is decided as if its time were up, with those ahead of it: saved if the mesh can spare the room, and otherwise refused.

**Not taken.** Counting from the server's first read leaves out the listen queue, which is most of the delay.

**Tests.** `TestARequestsTimeInTheListenQueueCounts`, `TestAStatusThatTheNodeReadLateIsAnsweredInTime`.

**Cost.** A system call and a timer for each status. Only TCP on Linux says when a request came. A node that does not get to read one for 30 s is late whatever it does.
