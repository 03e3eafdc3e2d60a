# Connections that woke at the cap kept an SOS out

**Found by** a model tester, who was asked to break [the fix for resting connections](resting-connection-closed.md). Beside 255 clients that did not read, four resting ones began a long poll, and an SOS waited 58 s.

**Cause.** Those took the count over the cap, which could not happen before. The doorman closed one stalled connection, and never looked again.

**Fix.** It goes on closing until there is a place.

**Test.** `TestConnectionsThatWakeAtTheCapKeepNoSendOut`. My first version, with clients that sent nothing, passed without the fix. **Cost.** None.
