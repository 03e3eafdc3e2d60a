# The backup of a busy node of an earlier release lacked saved messages

A tester, which was a model, found it at `8177236a` with the script `backup_of_running_old_node_is_damaged`. 21 of 30 did, and passed `--check`.

**Cause.** A backup holds files open to keep their bytes. Earlier releases cut open files short when they make room.

**Fix.** The backup fails if any file of such a release has shrunk, gone or been replaced meanwhile, and says to stop the node.

**Test.** `TestAnEarlierReleaseThatCutsItsFilesMeanwhileFailsTheBackup`, which failed without the fix. The script now passes.

**Cost.** A full, busy node of `7fbccfa` or `b099ad5` must be stopped for its backup.
