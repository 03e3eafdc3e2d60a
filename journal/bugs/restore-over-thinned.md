# A backup that was put over a thinned folder was removed as litter

**Found by** a model tester. 4,198 of 5,000 SOS were lost, and never fetched again.

**Cause.** A thinned segment always outranked a whole one, since a crash leaves the two side by side.

**Fix.** That holds only for the latest round, and while the file `thinning` is there. Otherwise the fuller file wins.

**Test.** `TestBackupUnpackedOverAnyFolderIsWhole`.

**What went wrong on the way.** The cut after a split was not synced, so a power cut could look like a restore, and the memory was set aside. The crash of an earlier release has no such file, as a model tester showed (`TestEarlierReleaseThatWasKilledWhileItThinned`).

**Cost.** A killed node whose last two rounds alone are undone by a restore keeps them thinned.

**Test today.** `TestBackupUnpackedOverAnyFolderIsWholeAndKeepsWhatThatSaved`. The tests that are named above are gone.
