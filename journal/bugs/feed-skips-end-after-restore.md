# The feed skipped an end after a restore

**Found by** a model tester, with `feed_skips_end_after_restore`.

**Cause and fix.** A cursor from between pages skips by where history ended at its start, but was marked only up to its own place. The greater is now marked.

**Test.** `TestACursorFromBetweenPagesNoticesARestoreToAfterIt`. [An earlier release's cursor](upgrade-restarts-first-reading.md) reads again from the start.
