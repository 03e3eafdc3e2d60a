# A disk with no inodes had every SOS refused

**Found by** a model tester (`no_inodes_refuse_sos`). That began after 50 to 188 of them.

**Cause.** Each segment needs new files, and left one for good. The reserve had only bytes.

**Fix.** The store keeps 16 empty files, and renames one when a file cannot be made. It then makes its segments long, and gets inodes back by [packing](own-files-fill-the-disk.md).

**Tests.** `TestDiskWithNoInodesKeepsNoSOSOut`, `TestSOSIsRefusedAndDoesNotWaitForEverWhereNoFileCanBeMade`.

**What failed.** With no order among the files, seals took the last inode, and a start could not write its head. So the last are kept for the files that free others.

An SOS was at first tried again whenever some file had been deleted since. Its own failed try left such a file, so it could wait for ever, also on a disk that only lacked bytes. It now gets eight tries, and only when a file could not be made.

The model then found that `spent` got none of them, so logs that were given up read as damage after a power cut (`TestLogsThatGoOnADiskWithNoInodesAreNoDamageAfterAPowerCut`). And nothing was packed while syncs failed, which is when it is needed.

**Cost.** 16 empty files. While there are no inodes, packed files go soon, so a `cp` that is under way [can miss own messages](copy-misses-packed-files.md). It then reports a file that has vanished, and the model excuses that. `floodlight backup` holds the files open. A program that also takes each inode that the node frees can still have its SOS refused, after a few segments of an eighth of the limit each.
