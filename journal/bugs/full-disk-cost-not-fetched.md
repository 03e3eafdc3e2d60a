# What a full disk had cost was not fetched again

**Found by** a model, while it fixed [a disk that was full for two seconds](brief-full-disk-drops-calls.md).

**Cause.** The ledger keeps the keys of what is given up, so no search asked for them, however much room there was.

**Fix.** `regain.go`. The state says whether the latest file went for the disk, and not for the folder's own limit. Once such a folder is under half of its limit, the store shows those keys as missed, and the mesh seeks them as it does any others. Each message is written to a piece of its old segment, under its old number.
The ledger does not change, so a crash only has some fetched again. No follower gets one twice, and `given_up` counts it until it is really back.

**Tests.** `TestWhatAFullDiskCostIsFetchedAgainToItsOldPlace`, which has the known bug's trigger. A real desk whose disk was full for 12 s gave up 5,741 of 20,385 calls, and had them all again within 40 s.

**Not taken.** To write the keys off as damage is would repeat messages to followers, and would hide the loss where no neighbour has them. As twins they would be in no list of calls.

**What went wrong on the way.** Where no neighbour had them, the node said for ever that it was catching up. It now asks until none has come for 70 s, and again after ten minutes, then twenty, and so on, and at each start (`TestWhatNoNeighbourHasIsAskedForOnlyNowAndThen`).

**Limits.** At most 65,536 messages are in pieces, since a start reads them all. SOS come first. It stops at five eighths of the limit, from where a node fetches nothing old, and leaves out forgotten keys and those of an earlier format. A reader that has passed the place was told `given_up`, and is not told again.

**Cost.** A byte in each seal of such a folder, which earlier releases ignore. While it asks, `unavailable` counts those that have not come, and `arrived` is when a message came back. The model lets a batch count as given up a message that came back while that was being saved.
