# `floodlight help notce` and `floodlight completion bsh` exited 0

**Found by** a model tester. Both printed help as if that had been asked for.

**Cause.** Cobra adds these two commands as it runs, so the check that the other groups have did not reach them.

**Fix.** They are added first, and an unknown word is a usage error, with exit code 2.

**Test.** `TestMisspeltTopicOrShellIsAUsageError`.

**Cost.** None.
