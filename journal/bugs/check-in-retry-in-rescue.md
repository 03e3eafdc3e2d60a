# `rescue.CheckIn` doubled a retry after `SetStation`

**Found by** a model tester (`rescue_check_in_retry`).

**Cause.** It wrote the station's present name, where the API tries the former ones first. No other writer of that name lacks this.

**Fix.** It does as the API does.

**Test.** `TestARetriedCheckInKeepsItsIDAfterTheStationIsNamed`, which failed without it. **Cost.** One look-up for each former name.
