# One mistyped line let a restore trust a removed key

The tester of the fixes to restores, which was a model, found it with the script `restore_revives_key_beside_bad_line`. `8177236a` has it too. The thief's order was in force.

**Cause.** Any error in the list made it show no removal.

**Fix.** Its sound lines count, as they do for the node.

**Test.** `TestSettingsBecomeTheBackupsButForWhatWasRevoked`, which failed without the fix.
