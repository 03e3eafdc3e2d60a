# A full desk's backup pushed out a spare's newer calls

A tester, which was a model, found it at `8177236a` with the script `full_backup_drops_folders_calls`. 280 of 301 went, while 201 older ones stayed.

**Cause.** `adopt` judged every message by the middle of the time of which all status was kept.

**Fix.** It judges SOS and acts by `sos_kept_since`, and status by `kept_since`. Orders, and replies to own calls, are always taken.

**Test.** `TestAFullBackupPushesOutNoNewerCallsOfTheFolders`, which failed without the fix. The script now passes.
