# OK did not clear a job's alert

**Found by** a model tester, with `job_alert_cannot_be_acknowledged`. The job had been assigned again while its alert showed.

**Cause.** The button stayed, and acknowledged the first assignment. **Fix.** Each assignment has its own alert.

**Test.** `TestAJobThatIsGivenAgainCanBeAcknowledged`. **Cost.** None.
