# A log that is put back by hand shows a message beside its twin (open)

**Found by** the store's model, in seed 78011952 at `c8c94a2e`.

**Cause.** A full node forgets a message. A copy that is unpacked over the folder brings its log back, into a segment that still has another file. History shows it again, but the ledger lacks its id, so a retry of it passes for new.

**Test.** `TestKnownBugUnpackedLogShowsAForgottenMessageBesideItsTwin`.

**No fix was tried.** After `floodlight restore`, `recallForgotten` gives such ids back. To run that at every start would cover the test. It would not cover the seed, where no date showed that the log had been given up.
