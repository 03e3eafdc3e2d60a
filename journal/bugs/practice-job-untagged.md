# A practice job's alert did not say so

**Found by** a model tester, by reading. It read as a real job.

**Cause.** The alert had only the words and the danger. **Fix.** It begins with "Practice".

**Test.** `TestAPracticeJobSaysSoInItsAlert`. **Cost.** None.
