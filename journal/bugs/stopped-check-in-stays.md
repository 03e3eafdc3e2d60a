# A stopped check-in stayed listed, with no way to take it back

**Found by** a model tester (`stopped_check_in_stays`).

**Cause.** The page learnt of a check-in only from the answer, which was lost.

**Fix.** For two minutes, and at least once, it asks the board for its own check-ins under that name, and gives each its card. To repeat the request and then withdraw it would list for a moment one that had never been saved.

**Test.** `TestAStoppedCheckInThatWasSavedCanBeTakenBack`, which failed without it. **Cost.** A pass over the check-ins for each such board.
