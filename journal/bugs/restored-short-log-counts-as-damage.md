# "A file is damaged" after a full folder got a backup

A model tester gave it as a lead. The store's model showed it in seed 77004279, once it checked for that. The tester's own case was not run again.

**Cause.** One side had the beginning of a log that the other had given up, and a power cut had taken the `kept_since` that would have said so.

**Fix.** The start after a restore moves `kept_since` past such a log, which then counts as given up. To delete the log instead mended one seed, and not 78007137 or 78007420.

**Test.** None of its own. `TestLivesWithRealRestoresKeepEveryPromise` has the check, and those seeds failed without the fix.
