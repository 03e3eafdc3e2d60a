# Another user ended a resident's call at a desk

**Found by** a model tester (`other_user_cancels_residents_call`): `nobody` cancelled two calls and resolved a third.

**Cause.** Every update and cancel passed as her own word. But one with no device speaks for all of the node's callers, and a guest's hashed device can be copied from her call.

**Fix.** An office refuses her both.

**Test.** `TestAnotherUserDoesNotSpeakForAnOfficesGuest`.

**Cost.** One look-up for an update or cancel with no device.

## She could still copy a plain device

**Cause.** Every call on `--api` has the node's key, and its device is public. Nothing said which user had made it.

**Fix.** The node notes other users' calls and check-ins in the file `callers`, and lets such a user end only her own.

**On the way.** The first version also refused her word as a helper that a call is resolved (`TestAnotherUserCanSayAsAHelperThatACallIsResolved`).

**Not taken.** To hash her device, as a guest's is: a raw body must stay as it was sent, and many calls have none.

**Test.** `TestAnotherUserEndsOnlyHerOwnCalls`. In `TestAnotherUserDoesNotSpeakForAnOfficesGuest`, root made the call that stood for hers, which pinned the bug. She now makes it.

**Cost.** One more sync, and about 40 bytes, for each call of another user. She cannot end one from before the upgrade, or whose line a restore or a full disk has cost.
