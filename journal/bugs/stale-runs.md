# Notes of runs outlived their history

**Found by** a model tester, in the fix for cursors of another history. A backup of 7fbccfa was unpacked over an upgraded folder, and that release saved 40 SOS.
After a second upgrade an old cursor was taken as good, and skipped 20 of them.

**Cause.** The backup had no `runs`, and the old release notes none, so the file described offsets of a log that was gone.

**Fix.** The file also names the log's last message, at each start and stop. If the log has something else there, the notes are dropped.

A run that was killed has no such message, and has [its own entry](killed-run-rollback.md).

**Test.** `TestNotesOfAnotherHistorysRunsAreNotBelieved`. **Cost.** One more small write at a stop. Damage to that one message makes readers begin again.
