# A disk with no inodes has every SOS refused

**Still open.**

**Found by** a model tester (`no_inodes_refuse_sos`). That began after 50 to 188 of them.

**Cause.** Each segment needs new files, and leaves one for good. The reserve has only bytes.

**Test.** `TestKnownBugDiskWithNoInodesKeepsAnSOSOut`.

**What failed.** Commit 522d6cc4, which was not merged, kept 16 empty files, and renamed one when a file could not be made. With no order among the files, seals took the last inode, and a start could not write its head. So the last were kept for the files that free others.

It got its inodes back from packs, and [the model failed with those](own-files-fill-the-disk.md). By our reading, without packs each segment would use up an empty file for good, which only puts the refusal off. We did not try that.
