# Waiting for a full disk to clear could use up the reserve, and refuse an SOS

The fix for briefly full disks caused it, and a full run of the tests found it. Its author, a model, had not run that package's long tests.

**Cause.** The store waited four seconds before it gave anything up, even when its reserve was spent or had never been filled.

**Fix.** It waits only while at least half of the reserve is left.

**Test.** `TestKnownBugLongLogThatCanOnlyBeCutGivesUpStatusOutOfTurn` requires each of its 200 SOS to be saved, and failed every time without the fix.

**Cost.** A node that is short of reserve gives up old messages for a disk that is full for only a moment.
