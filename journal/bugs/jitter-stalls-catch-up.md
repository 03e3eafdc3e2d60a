# Jitter was taken for full air

**Found by** a tester, which was a model, on real nodes (`jitter_stalls_catch_up`). Among 16 laptops on an idle network whose delay varied from 0 to 200 ms, 3,000 SOS took 100 s to spread. `b099ad5` took 33.

**Cause.** Any delay over the least counted as a wait for the mesh's own frames, and set [the price of the air](../design/medium.md). To send less did not lower it, so the price stayed.

**Fix.** A node judges the jitter while its mesh has sent too little to fill any air for 15 s, and takes that off each frame's delay from then on (`medium/jitter.go`). The script now takes 24 s.

**Tests.** `TestJitterThatAnIdleMeshMeetsTooHasNoPrice` had prices of 0.5 to 8.6 s without the fix. `TestUnevenWaitOfABusyMeshHasAPrice` guards the other side.

**Wrong guess.** That a node which carries little is in a quiet place. With that rule alone, 98 nodes of `shelter` excused their own crowd's wait, its air was full, and it saved 12% fewer messages.
A node can be starved, a crowd makes its links in a burst, and an idle mesh's heartbeats come in waves. So the quiet must last, the whole cluster counts as sharing the air, and most frames must be later than such a wave could make them.

**Cost.** On such a network, a real queue has no price until it is longer than the jitter.

**What is left.** Jitter that begins while the mesh is busy has a price until 15 quiet seconds have passed. So has jitter whose median is under 30 ms, or under a millisecond for each node of the cluster.

**What failed** for the first of those. In a mesh that is all in one place, a load counted as quiet if twice as much had met no wait for 15 s. The known-bug test then passed.
But 16 real laptops that went on sending 8 status a second took 65 s for the 3,000 SOS, against 70 without it (`jitter_begins_while_busy.py`, one run each, on a very busy machine). Their load had no reason to halve. It was not kept.
