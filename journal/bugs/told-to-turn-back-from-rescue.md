# A crew was told to turn back from a job that it had resolved

**Found by** a model tester, in a browser.

**Cause.** The alert of a recall did not ask what the crew had last said.

**Fix.** It is not raised while a `resolved` waits to be sent, or counts.

**Tests.** `TestACrewThatHasResolvedARecalledJobIsNotToldToTurnBack`, which failed without it. **Cost.** None.
