# 6,000 open pages held an SOS for 37 s

**Found by** a model tester (`open_pages_hold_up_sos`).

**Cause.** Past 2,048 connections each poll cost a handshake, and an SOS queued among them. Nothing tells the two apart before the handshake.

**Fix.** The HTTPS address holds 8,192 connections, where the limit on open files allows. That is more pages than one core answers each second, which was about 4,000 here. The slowest SOS then took 2.7 s. Past the new cap the old fault remains.

**Test.** `TestConnectionsLeaveFilesForTheStore` has the cap. The hog in `TestOneResidentCannotCrowdOutOthers` grew from 3,000 connections to 9,000, so that it still passes it.

**Cost.** Connections can take four times the memory.
