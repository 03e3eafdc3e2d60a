# `floodlight inbox` did not count what was given up at the end of a batch that it had lost

**Found by** a model, by reading. On real nodes the command lost a batch of ten statuses, which the node then thinned. Eight of them were neither printed nor counted.

**Cause.** It reads a lost batch from history, where a count travels on the next message. For the last of the batch that message is beyond it, and was not looked at.

**Fix.** It takes that message's count from the last one printed, less its count from the end of the batch, which the next batch has told already.

**Test.** `TestInboxCountsWhatIsGivenUpAtTheEndOfABatchThatItLost`.

**Cost.** One or two more requests for a lost batch. As for any cursor inside a count, messages that were given up just before the batch can be counted too.
