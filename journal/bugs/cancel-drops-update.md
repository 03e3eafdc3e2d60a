# An update vanished when a cancel was taken back

**Found by** a model tester. With her node down she sent an update, cancelled, and stopped the cancel. The call stayed open and the update was gone.

**Cause.** A cancel dropped waiting news at once, lest it become a new call.

**Fix.** Words about one call leave the outbox in order, so the news goes first and nothing need be dropped. A message that waits behind another shows that one's trouble, and can be stopped.
A plea does not wait for an end, since a guest's cancel of a call that the node has lost is refused for good.

**Test.** `TestUpdateOutlivesACancelThatIsTakenBack`. **Cost.** A cancel leaves up to 0.1 s after the news before it.
