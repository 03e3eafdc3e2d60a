# One failed accept stopped the node

**Found by** a model, reading for the cause of a lead: in 1 run of 85 a node's API refused connections after the faults had ended. That log was lost, so this is not shown to be its cause.
A refusal means that nothing listens, so the process had ended or never started. The panic on a slow link, which is fixed, and a port that was taken during a restart would do that too.

**Cause.** Go's server accepts again only after a few errors, such as a lack of files. At any other, such as a lack of buffers or memory, it returned, and the node ended with it.

**Fix.** Every error but the listener's close is passed on as temporary, so the server logs it, pauses and accepts again.

**Test.** `TestAFailedAcceptDoesNotStopTheServer`. **Cost.** None.

**Looked for again.** Ten nodes with discovery, at 100 messages a second, were started 127 times under rapid faults. Every start listened, and none ended unasked. Their APIs were on Unix sockets, so that run says nothing of a port that is taken.
Five nodes with APIs on TCP ports, half of the time in the ephemeral range, were then started 823 times after kills and stops, with clients that dialled without rest. Every start listened, and no running node refused a connection.

**A taken port was then shown.** If an outgoing connection has been given the API's port while the node is down, its start ends with "is in use". That needs a port in the ephemeral range, which the default, 7911, is not. It fits the lead, but with the log lost it is not proved.
