# A follower of untaken calls was not told that a grant had taken one

**Found by** a model, in the outside check. A wiped node fetched a crew's claim before that crew's grant. A follower of `/v1/calls?untaken=true` was given the call, and held it as untaken for good. Enrolling a neighbour who was already on the way did the same.

**Cause.** A grant changes a call with no message about it, so the feed gives it again as it does for a lapse. It left out an open call that the filter does not pick, which is right only for a claim that runs out.

**Fix.** A call that has changed in any other way is named in `left`, open or not.

A later run found a second way. A crew that is enrolled again has its jobs back, but no follower was told of one that it had not answered: only its revocation tied it to that call. The roster now remembers the crews of undone revocations too.

**Tests.** `TestAFollowerHearsThatACrewWhichIsEnrolledAgainHasItsJobBack`, `TestAFollowerOfUntakenCallsHearsWhenAGrantMakesAClaimCount`. **Cost.** A filtered follower may be told that a call has left which it never held, as it is after any message.
