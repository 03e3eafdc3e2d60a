# An empty file of own messages counted as a missing one

**Found by** the store's model, in seed 9002949, where a sound restore counted damage.

**Cause.** Any loss in a segment with an empty such file was put down to that file, though the segment had no own message.

**Fix.** It must have had one.

**Test.** `TestEmptyFileOfOwnMessagesIsNotTakenForMissing`.
