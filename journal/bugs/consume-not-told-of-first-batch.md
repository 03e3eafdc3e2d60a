# Consume was not told of a lost first batch

**Found by** a model tester (`consume_not_told_of_first_batch`).

**Cause.** A `Take` with no receipt waits for news before it reports a gap.

**Fix.** With no receipt, `Consume` polls first.

**Test.** `TestAConsumerThatLostItsFirstBatchIsToldOnAQuietMesh`.

**Cost.** None. A program that calls `Take` itself must poll first too.
