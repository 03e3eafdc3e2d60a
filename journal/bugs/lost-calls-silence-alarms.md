# A desk that had given up open calls reported none, with no warning

**Found by** a model tester (`lost_calls_silence_every_alarm`).

**Cause.** The report and the metrics told only of a cut index, and the desk's screen not even of that.

**Fix.** All three tell of SOS that were given up. `calls_cut` is then 1, so that an alarm which is already set goes off.

**Test.** `TestADeskThatHasGivenUpCallsWarnsInItsReportAndItsMetrics` and `TestTheDesksScreenSaysThatItHasGivenUpCalls`, which failed without it. **Cost.** That alarm stays on at a relay that is meant to be small.
