# A draft lost its danger on the way to the neighbour's form

**Found by** a model tester, with `neighbours_call_loses_danger`. Crews got an ordinary call.

**Cause.** Only text fields were moved. **Fix.** The tick is shown in the question, and moves too.

**Test.** `TestTheDangerMovesWithADraftToTheNeighboursForm`. **Cost.** None.
