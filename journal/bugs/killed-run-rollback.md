# A killed run's cursor passed after a rollback

**Found by** a model, in the fix for [stale notes of runs](stale-runs.md).

**How it showed.** A node was killed, a backup was unpacked over its folder, and 7fbccfa saved messages there. After a second upgrade a cursor of the killed run was taken as good, and skipped them.

**Cause.** The notes name the log's last message at each start and stop. A killed run has no stop, so whatever followed its start was taken for its own.

**Fix.** Each arrival now has a flag that earlier releases neither set nor read. If the log's last message lacks it, and is later than the one that the notes name, the notes count only up to that one.

**Not taken.** A record with the run's id at each start: 7fbccfa would count it as damage, and a backup taken during the run would have it too.

**Test.** `TestACursorOfAKilledRunIsRefusedAfterARollbackToAnOlderRelease`.

**Cost.** One bit in each arrival. After a rollback with no restore, a reader whose cursor is past the last noted message begins again for nothing.

**Test today.** None, since its cause has gone with its design: earlier releases refuse a folder of version 3. The tests that are named above are gone.
