# A stop on a read-only disk exited 1

**Found by** a tester, a model, in a record of requests under faults. After SIGTERM the node printed the disk's error and exited 1, where [the manual](../../docs/developer/cli.md) says 0. Nothing was lost. `a28b1ab` does the same.

**Cause.** Closing the store writes once more: a seal, others' latest messages, or zeros over a write that had failed. The command returned that error as its own. A full or broken disk did the same.

**Fix.** The command logs an error of `Close`, and exits 0. No answer rests on that write, since sends and hand-overs are synced before they are answered, and a kill skips it too.
The library's `Close` still returns the error.

**Test.** `TestStopOnADiskThatTakesNoWritesSucceeds`. The tester's script, on ext4 that has gone read-only, now exits 0.

**Cost.** A radio that cannot be stopped cleanly also shows only in the log.
