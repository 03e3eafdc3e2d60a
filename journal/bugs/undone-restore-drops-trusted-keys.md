# Undoing a restore of another node's backup left trusted keys out

**Found by** a tester (a model), with `undone_restore_drops_trusted_keys.py`. It came with keeping removed keys out of another node's backup.

**Cause.** A key that the folder had once had, and that its list lacked, counted as removed. But the first restore had dropped it, since the other node never had it.

**Fix.** While the list is as a restore left it, the keys of the lists that other nodes' backups have displaced do not count as removed.

**Test.** `TestAKeyThatOnlyAnotherNodesBackupLackedComesBackWithTheFoldersOwn`.

**Cost.** If the list is edited between the two restores, such keys still stay out, and the command names each. A key that a folder removes between two other nodes' backups, neither of which has it, comes back with a third that has.
