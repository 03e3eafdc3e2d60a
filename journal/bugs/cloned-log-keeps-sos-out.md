# On XFS, an earlier clone of the open log kept an SOS out

**Found by** a model, with a real node of 4 MB: `cp -a` of its folder, a minute's wait, and then a program that kept filling the disk. `d15e774e` saved no SOS.

**Cause.** The reserve had been made again, but the open files still shared their last blocks. A write to those failed, and so did cutting it off, which needs room on XFS. Nothing is saved in the reserve after a write that cannot be undone.

**Fix.** When the reserve is made again for a clone, the open segment is closed too.

**Test.** `TestReserveThatASnapshotSharesIsMadeAgainWhileThereIsRoom`, whose new check failed before.
