# A restore hid a saved message behind another copy's file of keys

**Found by** the store's model, in seed 71000648 of the lives with real restores.

**Cause.** Two copies of a folder had parted within one segment. The folder's had gone on, and sealed it. The backup's had begun a new segment at an earlier number, and lacked its own file of keys for the old one. The start took the folder's, so the ledger placed an own message at a number that another had.

**Fix.** A file of keys that goes past the number at which a later start began is made again from the messages.

**Test.** `TestKeysFromACopyThatWentOnLongerHideNoMessage`, which failed without the fix.
