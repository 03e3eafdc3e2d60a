# After a power cut in a restore, the station was listed twice

**Found by** a model tester (`rerun_restore_refused_after_boot`).

**Cause.** The station's setting came before the key. A node that started between the two announced itself under a new key, and the rerun was refused since it had sent something.

**Fix.** That setting comes after the key.

**Test.** `TestARestoreThatStopsBeforeTheKeyMakesNoStation`, which failed without the fix.
