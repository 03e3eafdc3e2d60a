# Room that returned to a failed disk went to status ahead of a missing SOS

**Found by** a model author, by reading. In the rig, a disk that got room for 1,500 messages took 455 status while 1,056 SOS were missing.

**Cause.** The node wrote all that it had in memory, and only then looked for what had made way there.

**Fix.** After a disk has taken nothing for 5 s, the status backlog waits while the node fetches the missing SOS, 512 at a time and the newest first. It goes on once none has come for 5 s.
A disk that is only slow to thin is left as it was: it frees room all the time, and would fetch the same SOS over and over.

**Test.** `TestRoomThatReturnsGoesToAMissingSOSFirst`.

**Cost.** Old status is shown later on such a node: after those SOS, or by 5 s if nobody has them. Live messages still go first.
