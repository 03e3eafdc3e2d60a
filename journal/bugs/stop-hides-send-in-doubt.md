# A stop turned a send in doubt into "not saved"

**Found by** a model tester (`send_says_not_saved_but_was`), with a sync that failed slowly while the node was stopped.

**Cause.** Once a request's context had ended, the API answered every error with 503, which promises that nothing was saved.

**Fix.** Only the context's own error becomes 503.

**Test.** `TestAStopDoesNotTurnASendInDoubtIntoARefusal`.

**Cost.** None.
