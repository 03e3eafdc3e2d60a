# The feed left out calls that a full disk had given up

**Found by** a model tester.

**How it showed.** A district's follower got 84 of 105 calls, with `missed: false` on every page.

**Cause.** Only the 1,000 messages after the cursor were searched for a gap. A catch-up arrives backwards, so the gap lay further on.

**Fix.** The whole stretch that a page covers is searched (`calls.GivenUp`).

**Tried first.** The store's own count. It walks every thinned segment under the node's lock.

**Test.** `TestAGapIsFoundAnywhereInAFollowersStretch`.

**Cost.** On a node that has given anything up, a follower's stretch is read once more, up to its first gap.

**Test today.** `TestMissedMeansOnlyARealLoss`. The tests that are named above are gone.
