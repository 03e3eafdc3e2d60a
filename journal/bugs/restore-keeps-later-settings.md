# Settings that the backup lacked stayed in force

A tester, which was a model, found it at `8177236a` with the script `restore_keeps_later_settings`. A stranger's key stayed trusted, and a wrong name stayed the station's.

**Cause.** `Restore` looked only at the backup's files.

**Fix.** Files in `trust` and `station` that the backup lacks are set aside. So are those in `https`, if the folder was another node's.

**Test.** `TestSettingsBecomeTheBackupsButForWhatWasRevoked`, which failed without the fix. The script now passes.

The script was adapted: it demanded 200 from `GET /v1/station`, which rightly answers 404 once the node is no station. Its check is the same.
