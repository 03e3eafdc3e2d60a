# Her cancel made a new call

**Found by** a model tester, attacking [the fix for swallowed news](restore-swallows-sos.md), which caused it. On a node that is also a desk she queued news and then a cancel. A crew's word raised the
news's number above the cancel's, so the page took the news for later, and sent it again as a call.

**Cause.** The page trusted the numbers over what it knew. **Fix.** It never sends again the news of a call that she has ended, or is ending, in this browser. Later news never goes to such a call.

**Test.** `TestHerCancelEndsHerNewsWhateverItsNumber`. **Cost.** None.
