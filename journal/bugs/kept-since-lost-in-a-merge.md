# A node said that it had every message, after it had given some up

**Found by** the store's model, in seed 74003442 of the lives with real restores.

**Cause.** Whole segments went, a merge dropped their summaries, and the power failed before any seal had the new `kept_since`.

**Fix.** Each file of keys has that time too, and a start takes the latest.

**Test.** `TestKeptSinceOutlivesAMergeAndAPowerCut`, which failed without the fix.
