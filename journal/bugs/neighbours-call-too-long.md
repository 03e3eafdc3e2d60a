# A long call for someone else was refused for ever

**Found by** a model tester, as a lead. **Cause.** The form's room left out her name, which may take 160 bytes. **Fix.** It counts.

**Test.** `TestCallForANeighbourLeavesRoomForHerName`. **Cost.** None.
