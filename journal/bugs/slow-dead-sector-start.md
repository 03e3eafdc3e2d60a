# A dead sector that took 2 s to fail kept a node from starting for 3.6 minutes

**Found by** a model tester.

**Cause.** The allowance of 5 s was counted as fifty pauses, without the time of the reads between them.

**Fix.** That time counts too.

**Test.** `TestSectorThatIsSlowToFailHoldsAStartUpOnlyBriefly`.

**Cost.** None. Each pass of a start over the sector still waits for it to fail.
