# A follower ended at a passing 503

**Found by** model testers. With 128 viewers on the node, `history --follow` and `export --follow` exited 1 at `too_many_viewers`.

**Fix.** They ask again twice a second. A request with `wait` needs a viewer's place only if there is nothing to give it, so they still get their news meanwhile.

**Test.** `TestFollowersOutlastAFullHouse`. **Cost.** None.
