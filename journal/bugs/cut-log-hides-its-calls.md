# A copy that cut a log short lost SOS that another file had

**Found by** the store's model, once it asked for all that any file has after an unpacking.

**Cause.** The log alone said where its segment ended, and the rest of its file of SOS was never read.

**Fix.** The copies of a segment that is replayed are searched for messages that history lacks.

**Test.** `TestCallsOfALogThatACopyHasCutShortComeFromTheirOwnFile`.

**Cost.** A start after a crash in a seal reads those copies once more.
