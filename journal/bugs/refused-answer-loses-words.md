# A refused answer lost its words

**Found by** a model tester, with `refused_answer_loses_note`. "Gas leak at number 12" was nowhere once the caller had cancelled.

**Cause.** The words went back to a field that an ended call lacks. **Fix.** The alert has the code, the act and the words, and outlasts a reload. They are not sent as a note, since "coming now" would then mislead.

**Test.** `TestTheWordsOfARefusedAnswerStayInSight`. **Cost.** None.
