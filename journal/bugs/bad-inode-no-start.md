# One damaged inode stopped a start

**Found by** a model tester (`one_bad_inode_no_start`). The file was only a spare copy.

**Cause.** The listing of the folder failed if one entry did.

**Fix.** After five seconds such a file counts as unreadable. One that cannot be deleted for a minute is left until the next start, since it would hold up every merge.

**Test.** `TestOneBadFileHoldsAStartUpOnlyForSeconds`.

**Cost.** None.
