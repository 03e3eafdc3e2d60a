# A small full folder on a slow disk stored 19 messages a second

**Found by** the outside check, whose act "boat" broke reach. The folder had 1 MB, and syncs took 35 ms.

**Cause.** Each 16 KB cost a thinning of up to ten syncs in a row, and a long group was first split into such pieces at two syncs each.

**Fix.** A round thins up to 16 stretches with one run and overlapping syncs. When writes wait it takes an eighth of others' messages, and pieces may be a tenth of the limit, which is also the longest group.

**Test.** `TestSmallFullFolderTakesABurstInFewSyncs`: 5,000 messages took 1,576 and 2,890 syncs of the folder, and now under 417. "boat" passed with 35 ms syncs.

**What went wrong on the way.** Splitting only the chosen segment gave up the newest of a backwards catch-up, since a long segment has one date. Planning to free all of a large excess at once left a sixth of what
should stay, so a round goes a quarter of the way. A segment that was left whole could be chosen for ever beside another, which hung a test.

**Cost.** A burst gives some messages up a little early, and more coarsely by age.

Two tests with small batches then refused a few messages: closing a batch adds 200 KB to the room for checkpoints at once. Counting that in
gradually took room that such a folder lacks. Thinning now makes way for it over the last 1/32 of a batch.

**Test today.** `TestSmallFullFolderTakesABurstInFewSyncs`. The code that had the bug went with [the old store](../design/store.md), so this test was written afresh, and holds the present one to the same rule.
