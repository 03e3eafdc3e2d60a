# Snapshots that fill a full node's disk have its own SOS refused (no fix)

**Found by** two testers, both models, with default settings on a disk of 30 MB. After five `cp -al` and two restores, an SOS got 507 and the inbox failed, in 4 of 5 runs. `a28b1ab` does the same.

**Cause.** Once the index leaves new messages next to no room, the node [thins shared segments after all](snapshot-spiral.md), however little is free. Each draft then takes room and frees none.
And the shared segments count towards the limit again, so the folder is at once above the ceilings of own SOS and of marks, with some space still free.

**Test.** `TestKnownBugSnapshotsOfAFullNodeKeepItsSOSOut` shows the refused SOS on the fake disk.

**An attempt that landed, and was undone.** Shared segments stayed spared while the disk had 8 MiB or less free. That helped where snapshots pile up. On 30 MB of real ext4, an SOS was refused from the fifth or not in five,
where it had been from the third or fourth. On the fake disk it was beside 8 in place of 4.

I had not tried snapshots that are taken in turn, the oldest being removed. Some snapshot then always has every old segment, so one that is spared is never freed. The drafts that I took for waste are what brings the room back.
With two kept on a fake disk of 130 MB, the node ended up keeping none of the new messages, where it had kept 29%. On 30 MB it refused its SOS for good, where it had refused one.

**A second attempt,** on the fake disk only, left thinning alone and let own SOS and marks pass their ceilings meanwhile. In eight stories of 36 rounds it refused the SOS in 94 rounds, against 149.
But those writes took the room that thinning needs. Once all snapshots were removed, the node stayed stuck in 5 stories of 9, against 4, and in 4 with nothing free, against 1. It was not kept.
A floor for the drafts on top of that had SOS refused on 130 MB, where none had been.

**Test today.** `TestSnapshotsThatFillTheDiskKeepNoSOSOut`, only in part: once the reserve is spent, [the refusal is forced](../limits.md). The tests that are named above are gone.
