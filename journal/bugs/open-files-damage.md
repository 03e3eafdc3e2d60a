# "Too many open files" was written off as damage

**Found by** two model testers. 12,246 of 72,000 messages were lost.

**Cause.** A replay opened every segment, and a failed open read as zeros.

**Fix.** At most 64 are open, and a failed open closes another and tries again. What was written off [comes back](brief-read-error.md).

**Test.** `TestFolderWithMoreSegmentsThanOpenFiles`.

**Cost.** Old messages of a folder over 500 MB may cost an open.

**Test today.** `TestOpensThatFailForWantOfFilesAreNoDamage` and `TestFolderWithMoreFilesThanMayBeOpen`. The tests that are named above are gone.
