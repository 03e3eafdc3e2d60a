# Many tiny unsealed logs kept an SOS out

**Found by** a model that ran fresh lives of the store's model: about 1 in 2,500 refused an SOS, on the fake disk. Their seeds were not kept, so they were not run again.

**How it showed.** After a start on a full disk with no reserve, ten unsealed logs of 2 KB were all that could go, and none went.

**Cause.** A log [went into memory](unsealed-log-keeps-sos-out.md) only if it paid for the SOS and for its own file of keys. A log of one block never does.

**Fix.** Logs that adjoin go together, as few as will pay, and one seal makes one file of keys for them all. That seal no longer waits for a sync to succeed once the head is on the disk.

**Tests.** `TestTinyLogsMakeWayTogetherForAnSOS`, which fails without the fix, and `TestPowerCutWhileTinyLogsAreInMemoryRepeatsNothingAndLosesNoSOS`.

**A wrong guess.** To move them one at a time frees nothing on a disk of blocks, since each file of keys takes the block that its log had.

**Cost.** [A stop before that seal](stop-while-log-in-memory.md) loses several logs, where it lost one. Logs stay if those that adjoin have under four blocks between them.
