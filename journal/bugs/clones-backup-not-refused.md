# Another clone's backup needed no --other-node

A tester, which was a model, found it at `8177236a` with the script `clones_backup_not_refused`. Two shelters then ran with one key.

**Cause.** The same as in [the wrong key](restore-keeps-wrong-key.md).

**Fix.** See there.

**Test.** `TestClonesOfOneImageAreOtherNodes`, which failed without the fix. The script now passes.
