# A reopened job was on the desk's list, and not the crew's

**Found by** a model tester, with `reopened_job_not_on_crews_list`. The desk had it as overdue.

**Cause.** The page listed a call only while the crew's claim counted. **Fix.** It lists each job that the node has as overdue.

**Test.** `TestAReopenedJobIsOnItsCrewsList`. **Cost.** None.
