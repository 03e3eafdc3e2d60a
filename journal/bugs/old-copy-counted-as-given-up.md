# Messages that came again after damage swelled `given_up`

**Found by** a tester, a model, as a lead. On the fake disk, an application that was handed 1,977 of 6,000 messages was told that it had missed 4,340.

**Cause.** A message that is written off and comes back has two records. A thinning looks for such old copies before it drafts, so as not to count them. It missed those that it could not read just then, those whose new copy was not synced yet, and those that came during the round.

**Fix.** The round looks up each message that it has counted in a hole. If one has come again, the drafts are thrown away, and the next round knows of it without a read. That ends, since a folder that stays full takes no more back.

**Test.** `TestMessagesThatComeBackAsTheyAreThinnedAreCountedOnce`.

**Not taken.** To take them off the inbox's count alone would leave history's wrong, and would make it too low if the new copy's sync failed.

**Cost.** Such a round is put off by a second.

**Left.** A message that was written off twice, and whose two old copies go in one round, is counted twice (`TestKnownBugMessageThatWasWrittenOffTwiceIsCountedTwice`). So with hundreds of holes, history's counts still came to up to 69 too many of 12,000, where they had been up to 357. The inbox's were within 3. In six traced stories such pairs were the whole surplus.
[To keep what is in a hole](follower-crosses-damage-untold.md) mended that in one story, and hung the next.

**Test today.** `TestDamagedMessagesAreCountedOnceThoughTheyAreGivenUp`, only in part: no message in it is written off twice. The tests that are named above are gone.
