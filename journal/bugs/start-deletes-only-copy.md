# A start deleted the only copy of a saved message

**Found by** the store's model, in seed 70101416. A running copy had been unpacked over a full folder, which cut a log and its file of own messages short. The spare still had the message.

**Cause.** The start had many segments to replay, and merged their keys as it went. It gave up files to make room for a merge, before it had compared spares with the files that they back.

**Fix.** Until it has seen which files must stay, a start makes only the merges that need no room.

**Test.** `TestStartDeletesNothingBeforeItHasSeenWhatMustStay`, which failed without the fix. A test that unpacked a copy at five chosen moments did not set the loss off.

**Cost.** Such a start may end with more files of keys, which the running node merges.
