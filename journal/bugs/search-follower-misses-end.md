# A follower of a search was not told that a call had ended

**Found by** a model tester, on real nodes. `a28b1ab` has it too.

**How it showed.** The word was in an update, and 20 other texts followed, such as a script's "battery 79%". The caller's cancel never came to the follower, and `missed` was false.

**Cause.** The index keeps the words of a caller's latest 20 texts, and a follower was given only calls that still had the words.

**Fix.** For a call that has ended or [reopened](search-follower-misses-reopening.md), and that the follower may hold, the replaced updates are read again from history. A caller's latest 200 are remembered. Past that, or if one cannot be read, the call is given whatever the words.

**What stays.** While such a call is open the search does not pick it, so the follower does not hear that it has moved or been taken. `TestAFollowerOfASearchHearsOfAMoveThoughTheWordsWereReplaced` is expected to fail. The same reading for open calls would cost up to 200 reads under the list's lock at each update of each tracker, and was not built. Nor is the end given of a call that lacks its first message, or after a restart if a full disk has given up the update with the words.

**Test.** `TestAFollowerOfASearchHearsOfAnEndThoughTheWordsWereReplaced`. The tester's script fails before the fix and passes after it.

**Cost.** Up to 200 reads of history for each change of an ended or reopened call that a search does not pick, and none for a call with nothing replaced.

**Since then** [the index on disk](../design/index-of-calls.md) drops no call and no words, so what was left open here is gone.

**Test today.** `TestAFollowerOfASearchHearsOfEveryChangeThoughTheWordsWereReplaced`. The tests that are named above are gone.
