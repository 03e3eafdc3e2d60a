# A killed restore left its staged files

A model tester gave it as a lead. They took as much room as the backup, and had its key, until the next restore.

**Fix.** A start deletes them.

**Test.** `TestAStartDeletesWhatAKilledRestoreHasStaged`, which failed without the fix.
