# A caller's cancel hid an open duplicate from the crew

**Found by** a model tester, with `cancel_hides_duplicate_from_crew`.

**Cause and fix.** The duplicate left the group, and so the card. An ended call now lists the joined calls that are still open.

**Test.** `TestAnEndedCallShowsTheJoinedCallsThatAreStillOpen`.
