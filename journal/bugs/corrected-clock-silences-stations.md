# A full desk whose clock was put back found every station silent

**Found by** a model tester (`corrected_clock_silences_stations`), in [a fix](full-desk-misreads-stations.md) that was not yet released. The desk and a phone had both been an hour fast.

**Cause.** The time since which the desk had everything was fixed when the index began. It then lay in the future, which counts as silence.

**Fix.** That time has a place in history, and follows the node's clock back like any other date.

**Test.** `TestAFullDeskWhoseClockIsPutBackStillHearsItsStations`, which failed before. **Cost.** None.

**Wrong guess.** That the desk's clock alone would do it. `kept_since` goes by the senders' clocks.
