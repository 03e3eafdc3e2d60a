# A lost answer made a second person's call hers

**Found by** a model tester, with `lost_answer_merges_second_person`. Her news then renamed it and moved it.

**Cause.** Only the answer says which call is his, and the next poll came first. **Fix.** While such an answer is owed, an unknown call of this browser is not taken for hers. One that proves to be separate is dropped from hers.

**Test.** `TestALostAnswerDoesNotMakeASecondPersonsCallHers`. **Cost.** None.
