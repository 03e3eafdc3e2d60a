# A copy that was unpacked by hand cost messages from the forgotten span, with room to spare

**Found by** the store's model, in seed 77000994, which then excused it. Two reviewers (models) called that a real loss.

**Cause.** Only a start after `floodlight restore` took such messages from another history's files.

**Fix.** Any start that finds another history does, if all of it fits. The excuse is gone.

**Test.** `TestUnpackingWithRoomKeepsAnotherHistorysMessagesFromTheForgottenSpan`.

**Cost.** Followers start over, as after a restore.
