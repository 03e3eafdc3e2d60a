# A caller was listed as safe again once her phone had made 50 more calls

**Found by** a model tester (`safe_returns_after_50_calls`).

**Cause.** To bound a search, only a phone's last 50 open calls were compared with a check-in. The rest counted as no call.

**Fix.** All are compared, and read once for a search.

**Test.** `TestACallHidesHerCheckInHoweverManyHerPhoneMakesAfterIt`, which failed without it. **Cost.** A search that finds a phone's check-in reads all of that phone's open calls. Not timed.
