# An assignment to a crew that had gone held up the call

**Found by** a model tester, with `assigning_gone_crew_holds_the_call`. It was retried for ever, with later acts behind it.

**Cause.** The wait for a restored node to get a call back took every 404 for a missing call. **Fix.** If the node has the call, a second 404 is final, and alerts.

**Test.** `TestAnAssignmentToACrewThatHasGoneHoldsNoLaterAct`. **Cost.** A restored node that has the call but not yet the crew refuses it too, with an alert.
