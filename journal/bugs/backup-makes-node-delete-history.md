# A slow backup made a full desk delete half of its calls

A tester, which was a model, found it at `8177236a` with the script `backup_makes_full_node_delete_history`. 13,700 to 21,300 of 35,000 SOS went while a pipe waited for 30 s.

**Cause.** A backup holds files open, so deleting them freed nothing, and a limit that follows the disk fell with each deletion. The store knew that only of hard links and clones.

**Fix.** A backup takes a shared lock on each file that it holds, and the store counts a locked file as a snapshot's. Hard links were not used, since a killed backup would leave them.

**Test.** `TestFilesThatABackupHoldsOpenCountAsASnapshots`, which failed without the fix.

**Cost.** One more open for each file in a survey, which runs only while the disk sets the limit. Windows is as before.
