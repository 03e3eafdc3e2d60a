# A stop while a log is only in memory shuts the inbox

**Partly fixed.** It is the cost of [letting a log make way for an SOS](unsealed-log-keeps-sos-out.md), and the model that wrote that noted it.

**How it shows.** The disk is full and the reserve is spent. The node is killed between the log's deletion and its seal, or is stopped after another program has taken the seal's room. The next start asks the application what it has. Others' messages from that log are fetched again, and no own message is lost.

**Cause.** The log had the only ids of its messages. Without them the node cannot tell a message that it has handed over from a new one.

**Fix.** SOS leave a quarter of the reserve for hand-overs, which no seal could use. A log now borrows its keys' room from that, down to an eighth of the reserve, and so is sealed before it goes. `TestPowerCutWhileALogMakesWayForSOSLeavesTheInboxOpen`. Beside a program that takes all room, [SOS go inside the reserve](busy-filler-on-xfs.md), and no log goes for them.

**Cost.** Hand-overs on a full disk can have half as much room left.

**Left.** A folder whose reserve is gone or under about 32 KB, or whose logs are too small to go singly. `TestKnownBugStopWhileALogIsInMemoryShutsTheInbox`.

**Why.** If the disk has room for the SOS or for the ids but not for both, the node must refuse the SOS, risk a repeat, or ask. To write the keys over the log's own blocks was worked through and not built: a power cut in that write destroys the same ids.
