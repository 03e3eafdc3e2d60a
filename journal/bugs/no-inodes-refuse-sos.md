# A disk with no inodes had every SOS refused

**Found by** a model tester (`no_inodes_refuse_sos`). That began after 50 to 188 of them.

**Cause.** Each segment needed new files, and left one for good. The reserve had only bytes.

**Fix.** The folder keeps 16 empty files, and renames one when a file cannot be made. The last are for the files that free others. While it lacks any, segments grow eight times as large, and files of keys and packs are merged at once.

**Test.** `TestDiskWithNoInodesKeepsNoSOSOut`, and the step `no inodes` of the model.

**What failed.** With no order among the files, seals took the last inode, and a start could not write its head.
