# A follower heard nothing of messages that came back at their old places

**Found by** the model that had the store fetch again what a full disk had cost.

**Cause.** The feed goes by a call's last place in history, and such a message is behind the follower's cursor.

**Fix.** The index files its return as it does the loss of a claim, so followers are given that call again.

**Test.** `TestAFollowerHearsOfMessagesThatAreBackAtTheirOldPlaces`, which failed before.

**What is left.** An index that did not see the gap cannot tell that anything came back, as after a restart with under 20,000 messages. A follower that passed the gap was told `missed`, and should read again from the start.
