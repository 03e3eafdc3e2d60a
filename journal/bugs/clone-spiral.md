# A clone of a full node's folder makes it give up most of its history

This is of the old store. [The new one](../design/room.md) has mended it.

**Found by** a tester, a model, with default settings. On XFS and btrfs a plain `cp -a` clones. At its next thinning the node went from 50,660 SOS to 9,199, and its limit from 133 MB to 32 MB. `a28b1ab` does the same.

**Cause.** It is [the spiral of hard links](snapshot-spiral.md): thinning a shared file frees nothing, so each round lowers the limit. The fix for that sees only links.

**Test.** `TestKnownBugCloneOfAFullNodeMakesItGiveUpItsHistory`.

**An attempt that was not kept.** I asked Linux whether a segment's first extent is shared (`FS_IOC_FIEMAP`), and spared it as one with a link. That mended the case on real disks, one run each:

| SOS held, before and after one clone | as it is | the attempt |
| --- | --- | --- |
| XFS | 50,279 and 9,378 | 49,848 and 58,730 |
| btrfs | 31,973 and 9,725 | 32,364 and 41,479 |

But btrfs is often set to take snapshots in turn, and remove the oldest. Some snapshot then always has every old segment, so one that is spared is never freed, and the disk fills.
On a fake disk of 130 MB with two snapshots kept, a node that sees no sharing kept at least 74% of each round's new messages, and always had 40 MB free.
One that spares shared segments kept 29% on average, none in many rounds, and often had nothing free. To lose old history is better than to stop taking new messages.

**Left to try.** Spare clones only while tens of megabytes stay free, so that the fall is put off for one backup and still comes in time for many. Free space on btrfs lags by about that much.

**Test today.** `TestSnapshotOrCloneLeavesAFullNodeItsHistory`. The tests that are named above are gone.
