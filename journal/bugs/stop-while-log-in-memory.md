# A stop while a log is only in memory shuts the inbox

**Open.** It is the cost of [letting a log make way for an SOS](unsealed-log-keeps-sos-out.md), and the model that wrote that noted it.

**How it shows.** The disk is full and the reserve is spent. The node is killed between the log's deletion and its seal, or is stopped after another program has taken the seal's room. The next start asks the application what it has. Others' messages from that log are fetched again, and no own message is lost.

**Cause.** The log had the only ids of its messages. Without them the node cannot tell a message that it has handed over from a new one.

**Test.** `TestKnownBugStopWhileALogIsInMemoryShutsTheInbox`.

**Not tried.** If the disk has room for the SOS or for the ids but not for both, the node must refuse the SOS, risk a repeat, or ask. The gap before the seal is not forced: the keys could be written over the log's own blocks, where a file system writes in place.
