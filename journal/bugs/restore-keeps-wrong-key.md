# A restore kept the folder's key if the folder had ever had the backup's

A tester, which was a model, found it at `8177236a` with the script `restore_keeps_wrong_key`. A spare from the desk's disk image stayed a stranger, and a shelter that had stood in went on signing as the desk.

**Cause.** `compare` counted former keys, took copies of one image for one node, and read only one copy of the key.

**Fix.** Only the keys that the two sign with now are compared, each from either copy. If they differ, the backup's is put in place, or the restore is refused if the folder has itself sent a message. The replaced key is saved first, under a name that no later restore takes. The key goes in before any message, so that a second try is not refused.

**Test.** `TestAFolderThatOnceHadTheBackupsKeyGetsItBack`, which failed without the fix. The script now passes.

**Cost.** A node whose operator has replaced its key since the backup, and which has sent messages, now needs `--other-node`. One that [left its key to a copy](restore-gives-back-twins-key.md) keeps the new one.
