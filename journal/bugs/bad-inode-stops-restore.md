# One bad inode stopped every restore into its folder

**Found by** a tester (a model), on a real ext4.

**Cause.** The listing of the folder failed. Such a name can be neither replaced nor deleted until the disk is checked.

**Fix.** The backup's copy of such a file of messages is written under another history's name, and the start takes from it what it cannot read. One of two heads or keys is left as it is. A setting, or both copies, still refuse the restore, before anything changes.

**Tests.** `TestARestoreWorksAroundBadInodes` and `TestARestoreThatNeedsANameWithABadInodeIsRefused`. On a real ext4, `restore_beside_bad_inode.py` spoils each file in turn.

**Cost.** The application is asked what it has. Those messages can take the minute that writes a file off.
