# A lost first batch was never handed over, if its log was away during a start

**Found by** the store's model, in seed 7000585.

**Cause.** When the log came back, it said that those messages had been handed over, and the store believed it. The mark that would have told the application of its gap was in that log too.

**Fix.** A message that comes back as handed over, and is not on the application's list, has the application asked what it has.

**Test.** `TestLostFirstBatchIsHandedOverThoughItsLogWasAway`.

**Cost.** Sometimes one more resume after such a fault.
