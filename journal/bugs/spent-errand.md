# A far town's spent errand blocked a nearer town

**Found by** a model tester. 483 of 1,200 SOS never came.

**Cause.** A running errand that was given more ways by the same link was not passed on again.

**Fix.** It goes back in line.

**Test.** `TestErrandIsPassedOnAgainOnceItMayGoFarther`.

**Cost.** None.

**Test today.** None, since its cause has gone with its design: a relay now passes each errand on as it comes, and keeps none running. The tests that are named above are gone.
