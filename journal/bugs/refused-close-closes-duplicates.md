# A close that was refused had closed some duplicates

**Found by** a model tester, with `refused_close_closes_duplicates`.

**Cause and fix.** A later message's 507 said that nothing was saved. It is now a 500 that says to repeat the request. To ask for room first would refuse closes that fit.

**Test.** `TestACloseThatFailsHalfWayDoesNotSayThatNothingWasSaved`.
