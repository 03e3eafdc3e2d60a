# A full desk closed a call over a first message that had yet to reach it

**Found by** a model tester, by reading.

**Cause and fix.** A desk that had ever given up an SOS took any missing first message for given up. It now does so only for a call from before its `sos_kept_since`, or with no date.

**Test.** `TestAFullDeskDoesNotTakeARecentFirstMessageForGivenUp`.
