# A desk said that it had a call whose first message had not come

**Found by** the load harness, which a model wrote, on `overload` 91017. The caller saw "reached" 12 s before any desk had that message.

**Cause and fix.** An update stood in for the call, and the desk gave receipts for both. It now waits for the first message, unless that is old enough to have been given up.

**Test.** `TestADeskSaysThatItHasACallOnlyOnceItsFirstMessageHasCome`. **Cost.** If the first message is lost everywhere, she is not told.
