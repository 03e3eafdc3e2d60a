# A poll said nothing of given-up messages until another was waiting

**Found by** a model tester, as a lead about `mobile`.

**How it showed.** After a resume that listed all that a full node still held, `Poll` gave an empty batch with no `GivenUp`, where the application lacked 215 messages. So did the API with no `wait`.

**Cause.** `Poll` has a short cut that spares it the wait for a sync, and that looked only for a message.

**Fix.** It also asks whether any were missed.

**Test.** `TestPollTellsOfMessagesGivenUpThoughNoneIsWaiting`.

**Cost.** None.
