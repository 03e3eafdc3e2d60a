# A spare's old settings kept the county's key out of a restore

A tester, which was a model, found it with the script `spares_old_settings_revoke`. [An earlier fix](second-restore-drops-trusted-key.md) had caused it. After two or three restores in a row the spare trusted nobody, and printed sheets were dead.

**Cause.** The spare's own files, once set aside, had later dates than the backup. So they passed for the desk's changes.

**Fix.** Another node's settings are dated 2000 when they are set aside.

**Test.** `TestASparesOwnListShowsNothingThatTheDeskHasRemoved`, which failed without the fix.

**What is left.** Files that an earlier release set aside keep their dates.
