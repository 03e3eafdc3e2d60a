# A refused resume of over 131,072 ids had been applied in part

**Found by** a model tester. After the 507, SOS had been given up for the list, the last receipt was void, and a take with none got history again.

**Cause.** The API made one resume of each 131,072 ids, and the store saw only one at a time.

**Fix.** The whole list is one resume, which the store reads twice: to count it, and then to write it ([in steps](long-calls-hold-the-lock.md)).

**Test.** `TestRefusedResumeOfManyStepsChangesNothing`. **Cost.** `ResumeParts` in the library. An id that is listed in two parts counts twice towards the limit.
