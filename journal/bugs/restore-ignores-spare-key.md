# A backup with one damaged copy of its key gave no key

A tester, which was a model, found it at `8177236a` with the script `backup_with_one_bad_key_copy`. The spare kept its own, with exit code 0.

**Cause.** The same as in [the wrong key](restore-keeps-wrong-key.md).

**Fix.** See there.

**Test.** `TestEitherCopyOfTheKeyRestoresItAndNeitherIsRefused`, which failed without the fix. The script now passes.
