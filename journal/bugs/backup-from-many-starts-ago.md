# A backup from over 250 starts ago counted as another history

The model that mended [a like bug](own-backup-rolls-folder-back.md) gave it as a lead.

**Cause.** The head drops old starts that have no files left. A restore put them back only if a later one was in both heads.

**Fix.** If the head has 250 later starts, they go back wherever their segments and numbers fit.

**Test.** `TestABackupFromHundredsOfStartsAgoIsOfTheSameHistory`, which failed without the fix. It writes such a head, and does not start a node so often.
