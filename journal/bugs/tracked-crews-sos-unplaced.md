# A crew that shared its position sent its own SOS with none

**Found by** a model tester, as a lead.

**Cause.** Its fixes renewed the form's position only if **Locate me** had put one there.

**Fix.** A fine fix of a crew that shares its position also fills that field, if it is empty and has no cursor in it.

**Test.** `TestATrackedCrewsOwnSOSHasItsPosition`, which failed without it. **Cost.** Such a crew's answers and status now carry its position too.
