# The app did not notify of a job that came late

**Found by** a model tester, with `app_never_notifies_late_job`. The job reached the phone after five minutes.

**Cause.** It was overdue by then, and only waiting jobs notified. **Fix.** Any job that the crew has not answered does.

**Test.** `TestACrewHearsOfAJobThatIsAlreadyOverdue`. **Cost.** None.
