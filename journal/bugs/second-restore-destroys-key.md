# A second restore wrote over the key that the first had set aside

Its author, a model, found it while fixing the other faults of restores. 

**Cause.** Both used the name `identity.before-restore`.

**Fix.** A name that is taken gets a number.

**Test.** `TestASecondRestoreKeepsTheKeyThatTheFirstSetAside`, which failed without the fix.
