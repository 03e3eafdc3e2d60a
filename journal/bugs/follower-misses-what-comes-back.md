# A follower heard nothing of messages that came back at their old places

**Found by** the model that had the store fetch again what a full disk had cost.

**Cause.** The feed goes by a call's last place in history, and such a message is behind the follower's cursor.

**Fix.** The index files its return as it does the loss of a claim, so followers are given that call again.

**Test.** `TestAFollowerHearsOfMessagesThatAreBackAtTheirOldPlaces`, which failed before.

An index that did not see the gap [now tells that from arrivals](feed-misses-returns-after-restart.md).
