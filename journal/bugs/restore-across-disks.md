# A restore emptied a list of keys that was on another disk

A tester, which was a model, found it at `8177236a` with the script `restore_across_disks_empties_trust`. It failed at every try, and the node trusted nobody.

**Cause.** Files waited on the folder's own disk, and the old list was moved aside before a rename that could not work.

**Fix.** Each file waits beside its destination, and the old one is copied aside and not moved.

**Test.** `TestARestoreFollowsALinkToAnotherDisk`, which failed without the fix. The script now passes.
