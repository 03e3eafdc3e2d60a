# `sos_kept_since` was earlier than messages that were given up

**Found by** a model tester.

**Cause.** It went by the medians of segments.

**Fix.** It is also later than the newest key that was given up, among those up to the middle of the whole segments.

**Test.** `TestNothingIsGivenUpSinceTheTimeThatStatsGives`.

**Cost.** One look-up for each status.

**Left.** A clock that is further ahead (`TestTimeSinceWhichAllIsKeptAllowsForAClockFarAhead`). Counting it would let one phone make every node say that it keeps nothing.

**No fix is possible** in one time by senders' clocks. Let a phone stamp an SOS with the year 2100, and the node give it up. Any true answer is then after 2100, and says nothing of real calls.
To keep it instead would let any phone fill every disk with what cannot be given up.
