# The page cancelled her real SOS

**Found by** a model tester, with `page_cancels_her_real_sos`. She had stopped a blank one earlier, and the answer to the real one was lost.

**Cause.** A blank text fitted every call, and the waiting letter did not fit its own, whose text had its place cut off. **Fix.** No call is taken for a stopped one while the answer to another is owed. The place counts as part of the text.

**Test.** `TestARealCallIsNotTakenForABlankOneThatWasStopped`. **Cost.** None.
