# A full neighbour confirmed what it had given up

**Found by** a model author, as the price of [an earlier fix](passed-nobody-has-it.md). "Passed" could turn true when no other phone had the message.

**Cause.** A neighbour answered for all that it had ever written. To answer only for what it held had left SOS that had reached the town as not passed for good.

**Fix.** A node answers only for what it holds. A full one passes the other keys to its other links, and passes back the word of a phone that holds them (`node/kept.go`). Such a question stands at each phone
until it writes the message or hears of it, since the question often overtakes the message. It reaches at most 16 phones, and the origin does not answer one that comes round to it.
So an SOS that a relay has only carried, or has forgotten, now passes too.

**No fix.** A neighbour that has confirmed a message may give it up afterwards. "Passed" never goes back, so it then stays true.

**Test.** `TestPassedMeansThatTheNeighbourStillHasIt`, `TestNeighbourAnswersForWhatItWritesLater`, `TestQuestionThatComesRoundToItsOriginIsNotAnswered` and `TestQuestionsAreDividedAmongLinksAndNotRepeatedAtOnce`.
The test that a neighbour answers for what it has given up asked for the bug, and is gone.

**Cost.** About 20 bytes for each such message on each link that the question takes, and up to 16,384 open questions in memory. A message that a relay has given up passes only once it has reached a phone that keeps it.

**It caused a new bug,** which the outside check's act `copies` found. A node answered no question about a message for which it awaited word itself, so two copies of one folder never confirmed each other's.
That now holds only for a question that was passed on. `TestCopyOfAFolderAnswersForAMessageThatBothCallTheirOwn` shows it.
