# Snapshots that fill a full node's disk have its own SOS refused (open)

**Found by** two testers, both models, with default settings on a disk of 30 MB. After five `cp -al` and two restores, an SOS got 507 and the inbox failed, in 4 of 5 runs. `a28b1ab` does the same.

**Cause,** which is a guess from the log. Each snapshot keeps what the node gives up. Once the index leaves next to no room, the node [thins shared segments after all](bug-snapshot-spiral.md), and each draft then takes room and frees none.

**Test.** `TestKnownBugSnapshotsOfAFullNodeKeepItsSOSOut` shows the refused SOS on the fake disk.

**Not attempted.** A node could keep some room that thinning may not use. That would put the refusal off, since snapshots can fill any disk.
