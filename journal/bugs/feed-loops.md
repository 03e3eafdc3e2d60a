# The feed gave its first page for ever

**Found by** a model tester, in a run under load. On a node that thins, a follower got the same page again and again, with `restarted`, and no later call.

**Cause.** A page's cursor was marked with the last message of its last call, as the index had read it. If that was a reply which had since been given up,
the next request found another message before that place, so the node refused the cursor that it had just given.

**Fix.** The mark is made from what history has there when the page is made, which is what the check reads.

**Test.** `TestAPageEndsInAGoodCursorThoughItsLastReplyIsGivenUp`, and the tester's script.

**Cost.** One more read of history for each call of a page. The `cursor` of a single call still comes from the index: an export that resumes from such a one starts over once, and says so.

**Test today.** `TestTheFeedGoesOnFromAPageWhoseLastReplyWasGivenUp`. The tests that are named above are gone.
