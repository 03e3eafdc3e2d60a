# A crew's alert left out an earlier update

**Found by** a model, by reading. It came together with a later one, as in a catch-up.

**Cause.** The page remembered only the latest update that the crew had seen. **Fix.** It remembers each, and quotes those that come late.

**Test.** `TestACrewsAlertQuotesAnEarlierUpdateThatComesWithALaterOne`. **Cost.** None.
