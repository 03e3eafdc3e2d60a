# A long update that became a new call had no position

**Found by** a model tester, with an app as a real process.

**How it showed.** An update of 1,880 bytes to a cancelled call made a call with no position, head count or name, though they fitted.

**Cause.** Room was measured with an update's trailer, which a call does not have.

**Fix.** It is measured with the body that is sent.

**Test.** `TestALongUpdateThatBecomesACallKeepsItsDetails`. **Cost.** None.
