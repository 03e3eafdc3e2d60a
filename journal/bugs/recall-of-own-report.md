# A crew was told that no desk had recalled it

**Found by** a model tester, with `recall_of_own_report_denied`. It had made the call itself. The job was also missing from its list.

**Cause.** A reader's own call has no `my_word`, and was never listed as a job. **Fix.** The page finds its word among the replies, and lists the job.

**Test.** `TestACrewThatIsSentToItsOwnReportHearsOfTheRecall`. **Cost.** None.
