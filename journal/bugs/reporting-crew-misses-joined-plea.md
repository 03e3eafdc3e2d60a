# A crew that was sent to its own report did not hear the callers joined to it

**Found by** a model tester (`reporting_crew_misses_joined_plea`).

**Cause.** The alerts took whoever made a call for no helper on it.

**Fix.** She is one if it is her job, or she is going.

**Test.** `TestACrewThatIsSentToItsOwnReportHearsTheCallerWhoIsJoinedToIt`, which failed without it. **Cost.** None.
