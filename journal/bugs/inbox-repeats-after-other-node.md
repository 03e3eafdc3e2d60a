# `inbox` printed everything again after `restore --other-node`

**Found by** a model tester (`inbox_repeats_after_other_node`).

**Cause.** The folder's name and key were both the backup's now. Its former key led to a ledger only if nothing else did.

**Fix.** A node with no ledger takes a copy of that of its former key. If the same user has also read the backup's node, that ledger serves, as it is that node now.

**Test.** `TestAFolderThatTakesAnotherNodesBackupKeepsWhatItsLedgerHad`, which failed without it. **Cost.** None.
