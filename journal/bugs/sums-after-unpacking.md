# Sums are wrong after copies are unpacked over each other (open)

**Found by** the store's model, in seed 78003895 at `c8c94a2e`.

**Cause.** Files of keys from two futures have each added the same three messages.

**Test.** `TestKnownBugSumsAreWrongOnceAnotherHistoryHasBeenUnpackedOverTheFolder`, which writes the second entry by hand.

**What failed.** A start that found another history's files had the sums corrected, by setting `uncorrected` in `noteForeign`. That mended the seed and the test. But seed 45 of `TestLivesWithRealRestoresKeepEveryPromise` then failed: a restore into 100 KB dropped another's SOS from after the time that `kept_since` gave. So it was taken out.

That loss was not traced. Corrections hold merges up, which may have left no room. From reading, `adopt` drops what has no room without moving `kept_since`, so **the loss may be possible without that change**. Look at that first, and then correct the sums once the other history's files have gone.
