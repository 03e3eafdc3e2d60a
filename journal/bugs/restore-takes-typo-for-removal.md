# A restore took a mistyped line for a removal

**Found by** a model tester (`restore_takes_typo_for_removal`). The restore that was to mend the list dropped that key.

**Fix.** A line that still begins with the whole key is no removal. A slip within the key cannot be told from one, so that key stays out and is named.

**Test.** `TestALineThatStillBeginsWithItsKeyIsNoRemoval`, which failed without the fix.
