# A start forgot the keys of messages that only pieces had

**Found by** the store's model, in seed 74003868 of its disk of blocks. History showed a message that the node said it did not hold.

**Cause.** A start with many logs to replay merges files of keys before it has read its pieces, and so took their messages for gone.

**Fix.** A segment with a piece that has not been read keeps all its keys.

**Test.** That seed, at the commit of the fix. No test pins it, since any change of bytes draws the seeds again.

**Wrong guess.** That a power cut had brought back a piece which was fetched again after a full disk.

**Cost.** None.
