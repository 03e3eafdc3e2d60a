# Idle files kept the API from accepting an SOS

**Found by** a model tester (`idle_files_shut_the_api`). The limit was 64 open files.

**Cause.** The store kept 48 open for reading, whatever the limit.

**Fix.** It keeps at most a quarter of the limit.

**Test.** `TestPoolLeavesMostFilesToSockets`.

**Cost.** None.
