# On btrfs, `cp --reflink=always` fails for the reserve

**Found by** a tester, a model, with `reflink_copy_fails_on_btrfs.py`. It came with [the saving of SOS inside the reserve](busy-filler-on-xfs.md).

**Cause.** btrfs clones no file that is written in place into one that is not, and only such a file can be written on a full disk. Plain `cp -a` copies its bytes instead. There is no fix, and no test.
