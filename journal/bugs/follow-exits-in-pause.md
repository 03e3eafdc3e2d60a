# A follower ended when its node was paused

**Found by** a model tester. In one pause of 33 s, 4 of 20 runs of `export --follow` exited 1, and dispatch got no more calls.

**Cause.** A request for status has 30 s. The loop that all followers share waited for a node that was down, and took that timeout for fatal.

**Fix.** A node that gives no answer in time is waited for like one that is down. That covers `export`, `history` and `inbox`.

**Test.** `TestFollowersOutlastANodeThatGivesNoAnswer`. **Cost.** None.
