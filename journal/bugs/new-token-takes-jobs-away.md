# A changed token told a crew that its jobs were gone

**Found by** a model tester (`new_token_takes_jobs_away`).

**Cause.** With a wrong token the page gets a resident's board, which has no jobs, and took that for the whole truth.

**Fix.** It keeps its jobs in view as they last were, as when the node is away. My first try kept them in a part of the page that residents do not see.

**Test.** `TestACrewKeepsItsJobsWhenItsTokenIsChanged`, which failed without it. **Cost.** They stay until the page gets a good link, or an empty token.
