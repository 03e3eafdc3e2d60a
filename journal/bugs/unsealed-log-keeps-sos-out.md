# With its reserve spent, a node refused an SOS beside a log that it could give up

**Found by** a model that took an excuse out of [the store's model](../design/eased-tests.md). One of 200 lives then failed, with 32 KB of 109 KB that had to stay. It was seen on the fake disk only.

**Cause.** A log may go only once its keys are in a file, or its messages could be handed over again. On a disk with no room that file needs the reserve.

**Fix.** `lift.go`. As the last room for an SOS, the log is read into memory and deleted, and is sealed from there. The empty file `mixed` is there meanwhile, so a start shuts the inbox. A log stays if a snapshot has it, or if the file of own messages beside it is not whole.

**Tests.** `TestLogWhoseKeysHaveNoRoomMakesWayForAnSOS`, which has the known bug's trigger, and the rest of `unsealed_test.go`.

**What failed.** The first version moved any number of logs, however small. Their keys then often had no room either, and 19 of 400 lives stopped with a log in memory. Now a log goes only if it pays for the SOS and its own seal, alone or [with those next to it](tiny-logs-keep-sos-out.md).

**Cost.** A stop between the deletion and the seal is like the loss of that log: others' messages are fetched again, and the application must resume. The model allows for that only when it stops or copies the folder in that state, and never for an own message.
