# A better backup was replaced if its stick failed while the two were compared

A tester, which was a model, found it with the script `backup_replaces_unread_backup`. It is [the same mistake](restore-overwrites-unread-files.md): files that could not be read seemed to have no messages.

**Fix.** An archive notes any failure of its disk. That stops both a replacement and a restore.

**Test.** `TestABackupThatCannotBeReadIsNotReplaced`, which failed without the fix. The script now passes.
