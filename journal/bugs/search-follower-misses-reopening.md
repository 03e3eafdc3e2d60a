# A follower of a search held a reopened call as closed

**Found by** a model tester, on real nodes. It came with the fix of [the missed end](search-follower-misses-end.md), and no release has had it.

**How it showed.** The follower was told of a desk's close of a call whose words had been replaced, and not of its reopening.

**Cause.** Replaced words were read only for a call that was not open. The fixer, a model, had taken every end for final.

**Fix.** They are also read for a call that has reopened. The end of a call that lacks its first message is not given, since that message can undo it and leave no sign.

**Test.** `TestAFollowerOfASearchThatHeardOfACloseHearsOfTheReopening`. The tester's script passes.

**Cost.** The same reads for a reopened call.

**Test today.** `TestAFollowerOfASearchHearsOfEveryChangeThoughTheWordsWereReplaced`. The tests that are named above are gone.
