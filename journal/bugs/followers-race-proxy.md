# Followers behind nginx took a healthy node for gone

**Found by** a model tester (`readers_fail_behind_nginx`).

**Cause.** They asked to wait 60 s, which is that proxy's limit.

**Fix.** They ask for 25 s, and the node gives a line for such a wait too.

**Test.** `TestFollowersOutlastTunnelsAndProxies`.

**Cost.** An idle follower asks more often. An earlier release answers the new `Take` without a line.
