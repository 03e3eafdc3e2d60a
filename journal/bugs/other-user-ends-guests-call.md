# Another user ended a resident's call at a desk

**Found by** a model tester (`other_user_cancels_residents_call`): `nobody` cancelled two calls and resolved a third.

**Cause.** Every update and cancel passed as her own word. But one with no device speaks for all of the node's callers, and a guest's hashed device can be copied from her call.

**Fix.** An office refuses her both.

**Test.** `TestAnotherUserDoesNotSpeakForAnOfficesGuest`.

**Cost.** One look-up for an update or cancel with no device. She can still copy the device of a call that was made on `--api` or with the desk's token: `TestKnownBugAnotherUserCancelsACallUnderItsPlainDevice`.
