# A node's own backup passed for another history

A tester, which was a model, found it at `8177236a` with the script `own_backup_rolls_folder_back`. The receipt was refused, cursors restarted, and up to 248 messages went.

**Cause.** The head drops a start that wrote no message once its files have gone. The backup still had one of them.

**Fix.** A restore gives the folder's head back such starts before it compares. To keep every start would not have helped folders that have dropped some already.

**Test.** `TestABackupWithFilesOfAnIdleStartIsOfTheSameHistory`, which failed without the fix. The script now passes.

**What is left.** A backup from over 250 starts ago, of which the folder has no file left, still counts as another history.
