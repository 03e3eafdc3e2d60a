# A tiny limit pushed the forgotten span into the future

**Found by** a model tester. After 15 s under a limit of 500 bytes, later SOS crossed in neither direction, and both ends said that they were current.

**Cause.** Each forgetting moved the end on by at least a second. That was what made the store rewrite a new run whose keys were already in the span.

**Fix.** The span ends just after the newest key that it takes, and `Memory.Forget` has every run looked at again.

**Test.** `TestForgottenSpanNeverPassesItsKeys`, which ended 100 s ahead without the fix.

**Cost.** None. A span that an earlier release put ahead stays, and its own SOS [still cross](slow-clock-never-fetched.md).
