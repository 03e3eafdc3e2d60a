# A message was fetched again while its key was being forgotten

**Found by** the store's model, in seeds 74003868 and 74007224 of the lives on a disk of blocks. History showed a message that the node could not look up.

**Cause.** The list of what a full disk had cost outlived a widening of what is forgotten. A merge dropped the key while the message was put back.

**Fix.** That widening empties the list, and a forgotten message is not put back.

**Test.** None of its own. Both seeds failed without the fix, and pass with it.
