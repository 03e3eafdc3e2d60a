# A log that was given up came back in part, and counted as damage

**Found by** the store's model, in seed 62004344 at `d15e774e`.

**Cause.** The log's beginning had been saved in the reserve. When the log was given up, the reserve had no room for the entry that voids that. The next start found a short log, and wrote off the rest.

**Fix.** The reserve keeps 64 bytes for each file that has patches there.

**Left.** A crash between the deletion and that entry does the same. Nothing is lost that had not been given up.

**Test.** `TestLogsThatFilledTheReserveStayGivenUp`, which failed before.
