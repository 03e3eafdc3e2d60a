# A follower took its own request for another reader

**Found by** a model tester (`inbox_follow_dies_of_own_request`).

**Cause.** After a break the node still held the old request, and `inbox_busy` was fatal. `Take` had the same fault.

**Fix.** For about a minute after a break, both ask again.

**Test.** `TestAFollowerOutlastsOnlyItsOwnRequestAtTheInbox`, `TestFollowersOutlastTunnelsAndProxies`.

**Cost.** A true second reader is reported that much later.
