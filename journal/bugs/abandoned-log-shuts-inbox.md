# A failed write and then a power cut shut the inbox

**Found by** the store's model, once it had files that take no writes. [The fix for those](unwritable-sector.md) had caused it.

**Cause.** A segment whose first write failed begins again under another start's name. Its first log stayed if it could not be cut back, and the next start took that for another history's.

**Fix.** Such a log is deleted before the next is written. If that fails too, an own SOS goes ahead, and all else does after five seconds.

**Tests.** `TestFailedWriteAndAPowerCutLeaveTheInboxOpen`, `TestLogThatCanNeitherBeCutNorDeletedKeepsOutOnlyOneSOS`.

**Cost.** A log that can never be deleted still has a start ask the application what it has.
