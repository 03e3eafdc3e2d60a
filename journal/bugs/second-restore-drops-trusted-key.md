# A second restore kept out a key that nobody had removed

The tester of the fixes to restores, which was a model, found it with the script `second_restore_drops_trusted_key`. Those fixes had caused it. Monday's backup took the key away, and Tuesday's then called it removed.

**Cause.** The list that the first restore wrote had the date of the operator's last change.

**Fix.** It has the backup's date. The list that was set aside keeps its own, and the latest of them shows what was removed.

**Test.** `TestSettingsBecomeTheBackupsButForWhatWasRevoked`, which failed without the fix.
