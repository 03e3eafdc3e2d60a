# A close stood against words that the desk had not seen

**Found by** a model tester.

**How it showed.** A catch-up brought a caller's later, empty update first. The desk ended the exercise, and "this is real now" then changed nothing.

**Cause.** A close named only her latest update.

**Fix.** It also gives `heard`, which counts the different things that she has said, and does not stand where there are more. A count is used and not a sum, so that a close still stands on a node that has given one up.

**Tried first.** Counting only texts, and the first message as always there. Another model tester then closed a call from its stand-in, and one whose unseen update was a move.
A full node still counts a missing first message, which it may have given up.

**Test.** `TestEarlierWordsThatTheDeskHadNotSeenReopenACall`, `TestAFirstMessageOrAMoveThatTheDeskHadNotSeenReopensACall`.

**Cost.** About 10 bytes in a close. Past 20 updates the count stops. Older nodes ignore it.

**Test today.** `TestACloseEndsNoWordsThatTheDeskHadNotRead` and `TestADeskThatLacksTheFirstMessageClosesItOnlyIfItWillNeverCome`. The tests that are named above are gone.
