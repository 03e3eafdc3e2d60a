# One changed byte hid the count of what was given up

**Found by** a model tester. History passed over up to 272 messages without a word.

**Cause.** Each count was only in the entry after it, and a hole dropped the next one too.

**Fix.** The summary has the total, and a hole gets the difference.

**Test.** `TestDamageHidesNoCountOfWhatWasGivenUp`.

**Cost.** Segments of earlier releases have no total until they are thinned again.

## The last entry

The script still failed 2 runs in 7. It changes the middle byte of the widest file, which often has little but its last entry, and that has both its own count and the total.
That entry has a fixed size and a known place in the log, so a reader tries all 12,000 changes of one byte (`TestNoChangedByteOfAThinnedSegmentHidesItsCount`).
No format changed. Worse damage to that entry, or the loss of the file, still loses the count.

**What went wrong on the way.** Without the check of its place, the entry of a log whose salt differs by one passed for this log's. The seeded mixture found that.
