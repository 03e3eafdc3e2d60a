# Take never worked behind a proxy that closes after a 101

**Found by** a model tester (`take_never_works_behind_proxy`).

**Cause.** Only a refused upgrade led to a plain poll.

**Fix.** So does a new line that breaks.

**Test.** `TestFollowersOutlastTunnelsAndProxies`.

**Cost.** The batch that went into the broken line shows as a gap.
