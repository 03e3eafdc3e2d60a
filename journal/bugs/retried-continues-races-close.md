# A retried `continues` that raced a close made a second call

**Found by** a model tester, once in 13,000 requests under load, and then with `retry_of_continues_races_a_close.py`.

**Cause and fix.** The first try had become an update of her open call, and had left the old call's turn for that one's. While it was being synced, the retry found that call closed, and no try. Tries under one key now wait for each other.

**Test.** `TestARetryOfCallingAgainWaitsForItsFirstTry`. **Cost.** None.
