# A full desk began a wait again

**Found by** a model tester (`full_desk_restarts_the_wait`). The longest waiter dropped behind later callers.

**Cause.** A call with no first message was dated by the update that stood in for it.

**Fix.** That update says when she called, and when it was sent, by one clock. The difference is added, and the wait has a question mark.

**Test.** `TestAWaitOutlastsTheCallsFirstMessage`, which failed before.
