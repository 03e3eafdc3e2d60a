# "SOS waited there" counted other people's calls

**Found by** a model that read the simulator's reports as a planner would.

**Cause.** Any copy counted.

**Fix.** Copies whose senders were on the air elsewhere are counted apart, in `sos_copies`.

**Test.** `TestARowTellsItsOwnSOSFromCopies`.

**Cost.** None.
