# A list of keys that could not be read passed for one whose keys were all removed

A tester, which was a model, found it with the script `unread_trust_passes_for_removed`. It was a regression, with [the same cause](restore-destroys-unread-key.md) as the key's.

**Fix.** The list is set aside, the backup's takes its place, and the command says that it could not look for removals.

**Test.** `TestAListThatCannotBeReadIsSetAsideAndRevokesNothing`, which failed without the fix. The script now passes.
