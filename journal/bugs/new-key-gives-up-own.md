# After a change of key, a full folder gave up its own oldest SOS

**Found by** a model tester: 48 of 50.

**Cause.** Records of format version 1 have no flag for own messages, and were known only by the present key.

**Fix.** They are also known by the folder's first key. The former key alone would not do, since a second change replaces it, and removing `identity` leaves none. So `identity.first` keeps the public half.
Keeping the private half would leave a desk's key on every tablet from which it had been removed.

**Test.** `TestMessagesOfFormatVersion1StayOwnUnderAnyLaterKey`.

**Cost.** One small file, in folders whose key has changed.

**Test today.** `TestOwnMessagesOutlastAFloodUnderANewKeyOrAnotherBackup`, only in part: its folder was never of version 1. The tests that are named above are gone.
