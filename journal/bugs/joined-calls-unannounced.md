# A crew was not told how joined calls stood

**Found by** a model tester, in a browser. A join read only "has news", a split or a cancel raised nothing, and the end of its call did not name the caller who was left.

**Cause.** Only the other callers' words were compared. **Fix.** Joins, splits and ends alert too, and the job's row has the graver danger.

**Test.** `TestACrewHearsHowTheCallsJoinedToItsJobStand`. **Cost.** None.

A duplicate's row also read "Nobody is on the way" once the main call was marked resolved. That no longer repeats: `TestADuplicateOfAResolvedCallDoesNotReadAsUntaken`.
