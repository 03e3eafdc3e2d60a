# Snapshots that fill a full node's disk have its own SOS refused (mended in part, and still open)

**Found by** two testers, both models, with default settings on a disk of 30 MB. After five `cp -al` and two restores, an SOS got 507 and the inbox failed, in 4 of 5 runs. `a28b1ab` does the same.

**Cause.** Once the index left new messages next to no room, the node [thinned shared segments after all](bug-snapshot-spiral.md), however little was free. That did two kinds of harm.
Each draft took room and freed none. And the shared segments counted towards the limit again, so the folder was at once above the ceilings of own SOS and of marks, with free space left.

**Fix.** While the disk sets the limit and has 8 MiB or less free, shared segments stay spared. Others' messages stop at their ceiling, and what is left goes to the owner.
A `--max-bytes` that only thinning them can meet is still met: without that exception the node stayed over it and refused others' messages.

One snapshot after another, with a few thousand messages between them. The real nodes were on 30 MB of ext4, one run each:

| | before | after |
| --- | --- | --- |
| real, running, bodies of 1 KB | SOS and inbox refused from the 3rd snapshot, with 136 KB free | neither in 5, and then 139 more SOS |
| real, restarted at each | SOS refused from the 4th | from the 5th, with 32 KB free |
| the same, all SOS of 2 KB | SOS and inbox refused from the 3rd | SOS from the 5th, with nothing free; the inbox not in 5 |
| fake disk of 12 MB | SOS refused beside 4 | beside 8, with nothing free |
| fake disk of 60 MB, small bodies | SOS refused beside 4, after drafts had taken 4 MB | none beside 7, with 1.1 MB free |

The testers' own story no longer refused an SOS in two runs of either build, so it shows nothing. It can end with others' messages refused.

**Test.** `TestSnapshotsLeaveTheLastOfTheDiskToTheOwner`, `TestSnapshotOnASmallDiskLetsALowerMaxBytesBeMet`.

**Cost.** None was seen. In each of these runs the old build stopped storing others' messages as soon, or sooner.

**Left.** Each snapshot keeps what the node has written since the last, and each restart copies the files that are changed in place. So enough of them fill any disk, and an SOS is then refused
(`TestKnownBugSnapshotsOfAFullNodeKeepItsSOSOut`). To keep more from others' messages would put that off, and make the node stop showing them sooner. That was not built.
