# One failed read on a full disk deleted the spare key

**Found by** the store's model, in an upgraded life. A dead sector in `identity` then kept the node from starting.

**Cause.** A spare that could not be read passed for another key's. Its replacement had no room, and so it was removed.

**Fix.** One that only cannot be read is written again, and stays if that fails.

**Test.** `TestFailedReadOnAFullDiskLeavesTheSpareKey`.

**Cost.** None.
