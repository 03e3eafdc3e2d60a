# An upgrade restarted a feed that was in the middle of its first reading

**Found by** the outside check's act `upgrade`, in its first run in `.ci/run`, on a busy machine. A follower had one page from `8177236a` when the node was upgraded, and was told `restarted` and `missed`.

**Cause.** [A fix](feed-skips-end-after-restore.md) had changed what such a cursor's mark covers. That was known, and had been put down as an upgrade step.

**Fix.** A cursor that is marked only as far as its own place goes on from there, and skips no end. The upgrade step is gone.

**Test.** `TestAReleasedCursorFromBetweenPagesGoesOnAndSkipsNoEnd`, which failed without the fix.

**Cost.** That one reading also names, in `left`, ended calls that its follower never had.

**A call that it could miss.** A model reviewer found by reading that such a cursor does not notice a restore to just after its place. A call whose later update the restore took away then moved back behind the cursor. The reading now begins again, with no `restarted`, so that follower gets its first pages twice. Test: `TestAReleasedCursorFromBetweenPagesMissesNoCallWhoseUpdateARestoreTookAway`, which failed with the fix taken out.
