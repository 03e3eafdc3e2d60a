# Saved messages came back as another phone's, or not at all

**Found by** model testers. After a new key they were thinned away. After a backup was unpacked over a new folder, 320 of 600 SOS stayed in `aside.*`, or all 20 of 20.

**Cause.** A record counted as own only under a key that the folder still had, so the limit refused the rest. A file of second copies from another log was set aside unread.

**Fix.** The record's own flag is enough. Such a file is a stray like any other, and its first entry reveals its salt.

**Test.** `TestMessagesThatAreTakenBackUnderALostKeyStayOwn`, `TestBackupUnpackedOverANewFolderKeepsWhatThatSaved`.

**Cost.** What the replaced folder had saved is never given up.

**Test today.** `TestOwnMessagesOutlastAFloodUnderANewKeyOrAnotherBackup`. The tests that are named above are gone.
