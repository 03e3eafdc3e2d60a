# Scanning the desk's sheet took away the phone's own call

**Found by** a model tester. Her news made a second call, and she could not end the first.

**Cause.** A guest's messages carry a hash of her device, and the desk's the device itself. The page looked only for the present role's.

**Fix.** The desk's page looks for both, and carries a call or a claim on under the one that began it.

**What has no fix.** The reverse, for a call that was made as the desk. Its device is public, so a guest who names it proves nothing, and to believe her would let any resident end the call.
New calls could carry a hash in every role, but the desk's answers would still have to hide the device, which is a change of format. `TestKnownBugDeskThatBecomesAGuestLosesItsCall` is expected to fail.

**Test.** `TestResidentWhoJoinsTheDeskKeepsHerCall`. **Cost.** None.
