# An order to evacuate stayed in force after its end

**Found by** a model tester, in four stories, each with exit code 0. In one the alerts were read in order: two all-clears, each for a part, referred only to the first alert, and its update stood.
In the others a sender referred only to its latest alert, and they were read newest first.

**Cause.** An alert ended another of its chain only if it covered all of its areas. And an alert that left no notice, being a Cancel or already ended, broke the chain.

**Fix.** One rule: an alert with no VTEC code ends, in its own areas, the earlier ones of its chain. An alert with no notice leaves a trace of its origin, and passes on what later ones have ended.

**Tried first.** Narrowing without a record of it: the next alert then covered only what was left, which was not all that the notice remembered. The seeded test found that, and that the desk had not fetched such records.

**Test.** `TestOnlyTheLastOrderStandsWhicheverAlertsASenderRefersTo` (18,000 longer stories passed once), `TestAnEndReachesAnAlertThroughOneThatWasNeverSent`, `TestAFastClocksAlertThatIsReadAgainEndsNoLaterOne`.

**Cost.** One more small message for a Cancel, and up to two for an alert that ends before it is sent. Of two updates of one alert whose areas overlap, the earlier now loses the shared ones.

**Test today.** `TestNoticesAreThoseOfAPlainModelHoweverAlertsAreRead`. It reads generated alerts shuffled, interrupted, at once and again, some from wrong clocks. The tests that are named above are gone.
