# Thinning emptied a snapshot of hard links

**Found by** a model tester. It lost 20 of 20 own SOS.

**Cause.** `log` was cut in place, and so was any segment that was split.

**Fix.** A file with another name is copied or replaced first, and so are those that a start will write in place.

**Test.** `TestSnapshotOfHardLinksOutlivesThinning`.

**Cost.** One copy of the last segment and the index at the next start. Windows is not covered.

**Test today.** `TestSnapshotOfHardLinksOutlivesDeletion`. The tests that are named above are gone.
