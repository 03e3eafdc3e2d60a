# With its node away, the desk listed open calls as ended

**Found by** a model tester, in a browser. A key that was pressed then also opened its dialog much later.

**Cause.** The last rows were drawn under any heading, and the key waited for its call without end. **Fix.** The screen says that it cannot read the list or the call, and drops the key.

**Test.** `TestADeskWithNoNodeShowsNoListAsAnother`. **Cost.** None.
