# After a burst and a restart, an older update stood

**Found by** a model tester. A script sent 20 updates with no `seq`, its node restarted, and every node kept the older position over the next one.

**Cause.** A burst is dated ahead of the clock, and only memory knew how far.

**Fix.** A start reads the messages that are dated up to ten minutes ahead, and notes the node's own.

**Test.** `TestWordsKeepTheirOrderAcrossARestart`. **Cost.** On a node whose clock is slow, a start reads up to ten minutes of others' messages.
