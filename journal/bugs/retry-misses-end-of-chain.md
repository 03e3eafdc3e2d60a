# A retried reopening left a call closed

**Found by** a model tester (`retried_reopen_leaves_her_closed`).

**Cause.** A row's messages went in the order of their ids. Once a call in the middle of a chain was open, the retry did not find the closed one under it. A close had the same fault.

**Fix.** The farthest call goes first.

**Test.** `TestARetryReachesTheFarEndOfAChain`, which failed without it. **Cost.** None.
