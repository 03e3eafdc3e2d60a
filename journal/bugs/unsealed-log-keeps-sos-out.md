# With its reserve spent, a node refuses an SOS beside a log that it could give up (open)

**Found by** a model that took an excuse out of [the store's model](../design/eased-tests.md). One of 200 lives then failed, with 32 KB of 109 KB that had to stay. It was seen on the fake disk only.

**Cause.** A log may go only once its keys are in a file, or its messages could be handed over again. On a disk with no room that file needs the reserve.

**Fix.** None was tried. Left to try: delete the log all the same, and shut the inbox until a resume, as is done for another history's files.

**Test.** `TestKnownBugLogWhoseKeysHaveNoRoomKeepsAnSOSOut`.
