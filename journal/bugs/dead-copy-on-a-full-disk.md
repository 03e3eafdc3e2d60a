# A dead sector and a full disk cost SOS that a log still had

**Found by** the store's model, in seeds 41000673 and 41001169 of commit 522d6cc4.

**Cause.** A copy that cannot be read is written again before its log goes. If the disk had no room for that, the log went at once. Only a copy that was readable and damaged had other files go first.

**Fix.** Others go first for this one too, once, for up to five seconds. It is tried again after each deletion and each second, also if it had failed for another reason, or the head could not be written.

**Test.** `TestCopyWithADeadSectorIsWrittenAgainThoughTheDiskIsFull`.

**Cost.** A later file may go before an earlier one. If nothing else can go, the log still does, and the sector's messages are fetched again.
