# An editor's lock stopped every backup, and a restore then trusted a removed key

A tester, which was a model, found it with the script `editor_lock_revives_key`. `8177236a` has it too. The lock was a link to nothing, named `trust/.#keys.txt`.

**Cause.** The listing stopped at the first name that it could not follow. A restore dropped that error, and so saw no later list of keys.

**Fix.** Hidden names are left out at every depth, and the listing goes on past an error. Any other link to nothing still fails a backup, by name, since it may lead to messages on a disk that is away.

**Test.** `TestAnEditorsLockStopsNoBackupAndRevivesNoKey`, which failed without the fix. The script now passes. **Cost.** None.
