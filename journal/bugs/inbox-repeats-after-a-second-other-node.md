# `inbox` printed messages again after a second `restore --other-node`

**Found by** a tester (a model), with `inbox_repeats_after_second_other_node.py`.

**Cause.** The command copied the ledger of the last of the node's earlier keys. Those that restores have replaced are in no order, so that could be a stale one.

**Fix.** It copies the one that was written last.

**Test.** `TestAFolderWithSeveralEarlierKeysGoesOnFromTheLedgerThatWasLastWritten`. **Cost.** It rests on the files' dates.
