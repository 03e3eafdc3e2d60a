# A backup lost thinned segments to a later, emptier file

**Found by** a model tester: 21 of 228 others' messages, after a backup was unpacked over its own stopped folder. [The fix for refreshed backups](refreshed-backup.md) brought it in.

**Cause.** Of two thinned segments the lower level won. But a segment that has nothing left is joined to a neighbour, at that one's level.

**Fix.** `fuller.go` cuts the log at every file's ends, and gives each stretch to the file with most messages in it. A part that is copied out now also keeps its
count of what was given up, less what the files beside it account for. That had been lost at the part's end.

**Wrong guess.** The narrower file is the earlier only until a first restore has cut parts out of later ones.

**Test.** `TestBackupsUnpackedOverTheirLaterFolderKeepTheirThinnedSegments`, and the count in `TestBackupThatIsRefreshedInPlaceIsWhole`.

**Cost.** The first start after a restore reads every segment that overlaps another.

**Test today.** `TestBackupUnpackedOverAnyFolderIsWholeAndKeepsWhatThatSaved` and `TestFullFoldersThatAreUnpackedOverEachOtherKeepTheNewerMessages`. The tests that are named above are gone.
