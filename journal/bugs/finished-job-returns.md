# A finished job came back as new

**Found by** a model tester, in a browser. It did so when its "resolved" lapsed.

**Cause.** Every overdue job without an "on my way" was taken for unanswered. **Fix.** The node says whether the crew had finished it.

**Test.** `TestAFinishedJobDoesNotComeBackAsNew`. **Cost.** None.
