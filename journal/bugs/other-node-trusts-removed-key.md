# `restore --other-node` trusted a key that the folder had removed

**Found by** a tester (a model), with `spare_desk_trusts_removed_key_again.py`.

**Cause.** Only the same node's later list was asked what it had removed.

**Fix.** Another node's is too, for the keys that its `known.txt` has. The list then keeps that later date, so a second restore does the same.

**Test.** `TestAnotherNodesBackupBringsBackNoKeyThatTheFolderHasRemoved`.
