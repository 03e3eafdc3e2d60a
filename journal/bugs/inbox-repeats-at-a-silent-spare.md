# `inbox` printed everything again after a restore onto a spare that had sent nothing

**Found by** a variant of a tester's (a model's) `inbox_repeats_after_other_node.py`, with no sends at the spare.

**Cause.** The command finds what it has printed by the node's folder, key or earlier keys. Such a restore changed the first two, and kept no earlier key.

**Fix.** It notes the replaced key's public half in `identity.first`, unless either side has that file already. Then the repeat remains, if that key was the only one under which the command had run.

**Test.** `TestAFolderThatHasSentNothingStillNamesTheKeyThatARestoreReplaced`.
