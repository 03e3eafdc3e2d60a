# 6,000 open pages held an SOS for 37 s

**Found by** a model tester (`open_pages_hold_up_sos`).

**Cause.** Past 2,048 connections each poll cost a handshake, and an SOS queued among them. Nothing tells the two apart before the handshake.

**Fix.** The HTTPS address holds 8,192 connections, where the limit on open files allows. That is more pages than one core answers each second, which was about 4,000 here. The slowest SOS then took 2.7 s. Past the new cap the old fault remains.

**Test.** `TestConnectionsLeaveFilesForTheStore` has the cap. The hog in `TestOneResidentCannotCrowdOutOthers` grew from 3,000 connections to 9,000, so that it still passes it.

**Why it stays.** The system hands over connections in order, and what one carries is encrypted until its handshake is done. So an SOS on a new connection waits for all that came before it, whatever the node does. To drop those unread would drop the SOS as often. A higher cap only moves the limit (`TestKnownBugAnSOSWaitsBehindTheHandshakesOfACrowdPastTheCap`, with a cap of 8). Residents' pages now [wait for news](../design/waiting-pages.md) in a crowd, outside the cap, so it is reached only by other clients, or by thousands of pages that open at once.

**Cost.** Connections can take four times the memory.
