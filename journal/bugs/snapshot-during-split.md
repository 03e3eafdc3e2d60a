# A snapshot that was taken during a split made the next start see a restore

**Found by** a tester, a model: `cp -al` of a node that was splitting its log after an upgrade, on a disk that was 58% full. After a clean restart the inbox was shut, files were set aside, and 743 given-up messages came back.
It was what [an earlier fix](split-beside-snapshot-fills-disk.md) had left, and was in no release.

**Cause.** The link came after the split had looked for one. The cut then needed a copy, which had no room, and the piece stayed and was thinned. A whole file beside a thinned piece of it shows a restore.

**Fix.** If that copy fails, the segment takes its stretch back and the piece is removed.

**Test.** `TestSnapshotInTheMiddleOfASplitIsNoRestore`.

**Cost.** One piece is written in vain. A cut that fails for another reason, such as a failed truncation, still leaves its piece.

**Test today.** None, since its cause has gone with its design: the store no longer cuts a segment's file in two. The tests that are named above are gone.
