# A follower between pages missed a call after a restore

**Found by** a model's reading of [the like fault in an earlier release's cursor](upgrade-restarts-first-reading.md), and then shown by a test.

**Cause.** The feed gives a call at its last message, so a page passes over one that has a later update. A restore that took away the update, and nothing before the cursor, moved that call back behind it.

**Fix.** A cursor that stops short of the end of history says where that was, and is marked as far as there. Such a restore then gives `restarted`. The text keeps its documented form, since released programs check that.

**Tests.** `TestACursorFromBetweenPagesNoticesARestoreThatTakesAwayALaterUpdate` and `TestACursorFromAmongLapsesStillNoticesSuchARestore`. Both failed before.

**Cost.** Such cursors are a few letters longer, and a call's `cursor` depends on when it was read. A follower that stops among lapses may be given ended calls that it never had.
