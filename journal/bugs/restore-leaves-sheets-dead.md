# A token that was made again after damage outlasted a restore

The tester of the fixes to restores, which was a model, found it with the script `restore_leaves_sheets_dead`. Those fixes had caused it. Printed sheets went on getting 401.

**Cause.** It looked like the operator's change.

**Fix.** The new file gets the damaged one's date. A token whose file has gone still counts as changed, since deleting it is how one is changed.

**Test.** `TestATokenThatIsMadeAgainAfterDamageDoesNotLookChanged`, which failed without the fix.
