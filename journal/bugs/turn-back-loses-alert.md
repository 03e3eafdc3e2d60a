# A crew was not told of a cancel

**Found by** a model tester. With its node down a crew turned back and then said that it was going after all. The caller cancelled, and the call left the crew's page with no alert.

**Cause.** Saving the withdrawal stopped the watch on the call, whatever had been said since.

**Fix.** Words about one call are saved in order, and a withdrawal stops the watch only if it is the last.

**Test.** `TestCrewThatTurnsBackAndGoesAfterAllIsToldOfTheEnd`. **Cost.** None.
