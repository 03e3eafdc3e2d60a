# A power cut soon after a restore emptied the list of trusted keys

**Found by** a tester, a model, on real ext4, as a gap in [the fix for the key and the history](power-cut-after-restore.md). An empty list is valid, so the desk trusted nobody and said nothing. `a28b1ab` has it too.

**Cause.** That fix left out `trust/keys.txt`, since it looked only at the top of the folder.

**Fix.** A start also syncs the files of the folders right in it.

**Test.** `TestAStartSyncsManyFilesInFewFlushesAndTheTrustedKeysToo`. The tester's script now keeps the list.

**Cost.** Whatever else an operator keeps in such a folder is synced too.
