# A backup with no key passed for whole

A tester, which was a model, found it at `8177236a` with the script `backup_of_damaged_key`. It replaced the good one, and `restore --check` passed it.

**Cause.** Both went by ZIP's checksums alone.

**Fix.** It [replaces no backup that has a key](backup-replaces-other-key.md). Under a new name it is written, for its messages, and the command fails. `--check` and `restore` fail too.

**Test.** `TestABackupNeverReplacesABetterOne`, which failed without the fix. The script now passes.
