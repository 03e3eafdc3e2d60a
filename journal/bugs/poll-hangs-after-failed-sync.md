# A poll hung after a failed sync

**Found by** a model tester. `floodlight inbox`, run while a send's sync was failing, held the inbox until the next message came.

**Cause and fix.** `Poll` saw the unsynced message and waited for it like a `Take`. The keeper now knows a poll, and answers it when there turns out to be nothing.

**Test.** `TestAHurriedTakeEndsWhenASyncTakesItsMessageAway`. **Cost.** None.
