# `sos_kept_since` was earlier than messages that were given up

**Found by** a model tester.

**Cause.** It went by the medians of segments.

**Fix.** It is also later than the newest key that was given up, among those up to the middle of the whole segments.

**Test.** `TestNothingIsGivenUpSinceTheTimeThatStatsGives`.

**Cost.** One look-up for each status.

**A clock that is further ahead** counts by its arrival (`TestAMessageFromAClockFarAheadCountsByItsArrival`). The wrong answer was in the readers: a call or a notice was
`partial` only if both clocks put it before that time, so one from such a clock never was. They now go by arrival, unless the node's own clock is behind
(`TestACallFromAClockFarAheadIsPartialByItsArrival`).

**No time by senders' clocks alone can do.** Let a phone stamp an SOS with the year 2100, and the node give it up. Any true answer is then after 2100, and says nothing of real calls.
To keep it instead would let any phone fill every disk with what cannot be given up.

**A report of 17 s, in a mesh of mixed releases,** was no new bug. The run's record shows that the node which said it was itself running `e3c66b8`, and that left out live status which was thinned with a backlog.
A model took a phone of 1.5 MB away and back under live traffic, in two runs each. Running `7fbccfa`, it had given up messages 21 s newer than its `kept_since`. Running this code it had given up none that was newer, in 302 looks, beside its like or beside `7fbccfa`.
