# A very long call's Cancel left its last Update standing

**Found by** a model tester (`long_call_cancel_misses_last_update`), past 1,000 messages, and past 200 across an upgrade. It came with [the longer trail](cap-cancel-misses-early-versions.md), and was never released.

**Cause.** The trail's 1,000 stages took all the room for references, and left none for those named after the count had stopped. Names whose count stopped at 200 were not made at all.

**Fix.** Both kinds count as the desk's own, which have more room.

**Test.** `TestTheCancelOfALongCallRefersToItsLastVersion`.

**Cost.** Past 200 messages, an alert has up to three times as many references.
