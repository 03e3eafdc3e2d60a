# "A file is damaged" after a full folder got a backup

A model tester gave it as a lead. The store's model showed it in seed 77004279, once it checked for that. The tester's own case was not run again.

**Cause.** One side had the beginning of a log that the other had given up, and a power cut had taken the `kept_since` that would have said so.

**Fix.** The start after a restore deletes such a log at once, if the folder is over its limit. With room it can still count as damaged.

**Test.** None of its own. `TestLivesWithRealRestoresKeepEveryPromise` has the check, and that seed failed without the fix.
