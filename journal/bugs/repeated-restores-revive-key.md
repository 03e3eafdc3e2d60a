# Restoring two backups in turn, twice, trusted a removed key

A tester, which was a model, found it with the script `repeated_restores_revive_key`.

**Cause.** A restore sets a list aside under the name of an earlier one with the same bytes. It gave that file an earlier date, which was the only sign of the removal.

**Fix.** That date never falls.

**Test.** `TestRestoresInAnyOrderReviveNoKey`, which failed without the fix. The script now passes. **Cost.** None.
