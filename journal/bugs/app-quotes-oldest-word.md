# The app quoted the oldest word after a catch-up

**Found by** a model tester, with `app_quotes_oldest_word`. A crew read where the caller had been, and not that she had moved.

**Cause.** It quoted the last to arrive, and a catch-up brings the latest first. **Fix.** It quotes her latest words, and then the others' latest.

**Test.** `TestAHelperIsQuotedTheCallerWhateverArrivedLast`. **Cost.** None.
