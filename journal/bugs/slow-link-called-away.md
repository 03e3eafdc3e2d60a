# Typing on a slow link said that the node was away

**Found by** a tester, which is a model, with `slow_link_says_not_connected.py`. No release had it.

**Cause.** Only the answer to the latest request counted as a sign of life, and each key makes a new request. **Fix.** Any answer counts, on the desk's screen too.

**Test.** `TestAnsweredRequestsThatAreOvertakenRaiseNoAlarm`. **Cost.** None.
