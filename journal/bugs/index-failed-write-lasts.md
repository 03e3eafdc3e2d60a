# A failed write broke the list of calls for good

**Found by** a model tester (`failed_write_breaks_calls_for_good`). It showed after the next reboot.

**Cause.** The system drops the pages of a failed sync. A later save worked, and sealed the file as sound.

**Fix.** [The move to SQLite](../design/index-of-calls.md#sqlite-in-blocks). After a failed sync the file is never marked as whole again.

**Test.** `TestAFailedSyncLeavesNoTornFileForSound`. It was written after the move, and fails if the failure is ignored.
