# Over 16 MB of listed notices stopped `notice list` and `notice cap`

**Found by** a model tester, as a lead. With 300 notices of 58 KB the client failed with "no proper answer came". Ended notices stay listed, so that did not pass.

**Cause.** The client cut every answer at the size of the largest page of history, and the list of notices is not paged.

**Fix.** That list has a limit of its own, above its 1,000 longest notices.

**Test.** `TestNoticesMayBeLongerThanAPageOfHistory`. **Cost.** None.
