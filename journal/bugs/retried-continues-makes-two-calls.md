# A retry with `continues` became a second call after a restore

**Found by** a model tester, with `retried_continues_makes_two_calls`.

**Cause and fix.** Its id covered what the node had of the old call. With a key, the first message now has only the request. An update that `restates` it follows, and readers show that in its place.

**Test.** `TestARetryThatContinuesACallIsTheSameCallWhateverTheNodeHas`. **Cost.** One more message, which earlier releases show as news.
