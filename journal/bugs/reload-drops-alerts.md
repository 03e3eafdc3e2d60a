# A reload out of reach dropped a crew's alerts

**Found by** the pages' seeded test, which a model wrote, on seeds 3 and 6. Answering the job then marked its news as seen.

**Cause.** Alerts were worked out only from the node's answers. **Fix.** The jobs that the browser keeps stand in until the first.

**Test.** `TestAnAlertOutlastsAReloadOutOfReach`. **Cost.** None.
