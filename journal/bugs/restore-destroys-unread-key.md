# A restore took a key that it could not read for a lost one

A tester, which was a model, found it with the script `restore_destroys_unread_key`. It was a regression. Another node's backup was accepted, and written over both copies of the county's key.

**Cause.** [The same mistake](restore-overwrites-unread-files.md). A read that fails after its open gives empty bytes, and not none.

**Fix.** It refuses, unless the heads show that the backup is the folder's own.

**Test.** `TestAKeyThatCannotBeReadIsNotTakenForLost`, which failed without the fix. The script now passes.
