# A log that was put back by hand showed a message beside its twin

**Found by** the store's model, in seed 78011952 at `c8c94a2e`.

**Cause.** A full node forgets a message. A copy that is unpacked over the folder brings its log back, into a segment that still has another file. History showed it again, but the ledger lacked its id, so a retry of it passed for new.

**Fix.** Every start of a folder that has forgotten keys now gives such ids back, as one after `floodlight restore` did. It reads the beginning of each file that the dates say was given up, and all of one whose first key is missing.

**Test.** `TestUnpackedLogShowsNoForgottenMessageBesideItsTwin`.

**Not covered.** In that seed no date showed that the log had been given up. It has another life now, and none since has shown this.
