# Opening the app undid a rescue

**Found by** a model tester, with `opening_app_reopens_rescue`. A position that was still owed went out as a plea, hours later.

**Cause.** The page sent a found position without looking at her call. **Fix.** A late one waits for the node's next answer. If someone has called the call resolved, it is not sent, and she is alerted. A time limit was rejected, since a phone that has restarted should still give its position.

**Test.** `TestAPositionThatComesAfterARescueAsksForNoHelp`. **Cost.** None.
