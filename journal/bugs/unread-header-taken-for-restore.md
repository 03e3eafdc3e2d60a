# An upgraded folder was taken for a restored one, and all of it was set aside

**Found by** a tester, a model, on real ext4. The first start after an upgrade from format 1 could not read the first block of `log`. At a later start it read again, and 71 files were set aside: the newest SOS of other phones left history, and the memory was dropped.

**Cause.** [An earlier fix](dead-header-no-start.md) let a start go on with one header. The other stayed at version 1, and that beside later segments was the sign of a restored backup.

**Fix.** Only both headers at version 1 show that. Every such backup has both. The strays' names are synced before either header changes, so a power cut cannot lose the sign.

**Test.** `TestUpgradeWhoseLogsHeaderCouldNotBeReadIsNotLaterTakenForARestore`. Its first version counted the segments wrongly, and failed for that.

**Cost.** A backup of format 1 whose `format` is damaged is placed by its records, as any other is. One more sync at a start that mends a header.

**Test today.** `TestAFailedReadIsNoDamageUnlessItsSectorIsDead`, only in part: it reads the old folder, and starts no node afterwards. The tests that are named above are gone.
