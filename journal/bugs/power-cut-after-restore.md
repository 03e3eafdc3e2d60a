# A power cut soon after a restore destroyed the key and the history

**Found by** a tester, a model, on real ext4: `cp -a` into an empty folder, a start, a confirmed SOS, and a cut 15 s later. The keys and all segments but the last came back empty. The node took a new key, the SOS's retry became a second call, and 220 of 300 earlier own messages were gone. 3 of 3 runs, and `a28b1ab` has it too.

**Cause.** A start synced only the last segment and the names. It took every other file for one that the node had made durable itself. The fake disk's copies were always synced, so no test saw it.

**Fix.** A start syncs every file that has bytes, before it answers. That comes after the log's own sync, which would otherwise miss a failed write that this one had heard of.

**Tests.** `TestPowerCutSoonAfterARestoreTakesNothing`, and for a real disk `TestSyncFilesWritesOutWhatAnotherProgramHasLeftInTheCache`. With the fix, the tester's script keeps the key and all 300.

**Cost.** [A slower start](start-syncs-one-by-one.md), and after a restore the time to write it out. A file whose sync fails is not tried again.
