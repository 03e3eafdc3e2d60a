# A crew that turned back from a row still counted on its duplicate

**Found by** a model tester, with `turn_back_misses_duplicate`.

**Cause and fix.** A `withdraw` went only to the calls that it had called resolved. It now goes to each on which it has a claim, or a job that waits.

**Test.** `TestTurningBackFromARowReachesEachCallThatTheCrewHad`.
