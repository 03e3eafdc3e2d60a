# On XFS and btrfs, a program that kept filling the disk kept SOS out

**Found by** a model tester (`busy_filler_keeps_sos_out_on_xfs_btrfs`). 30 of 30 SOS got 507 on each, and on ext4 under a limit of 4 MB.

**Cause.** After a failed sync of others' messages, an SOS needs a new head and a new segment. XFS needs room to make those files, and btrfs to write them, and the other program takes whatever is cut from the reserve.

**Fix.** Package `refuge`, and `parking.go`. Once room that was cut from the reserve is gone, a sync writes what its head, log and own file were to get as one entry inside the reserve, over blocks that the file has. The folder shows those files with their patches, to a start and to a backup too. Each round of upkeep tries to give the files their bytes. The entries stay for a minute after that, for a copy that is under way. On btrfs the reserve is marked to be written in place. Once a minute, on a disk with room, a reserve that a snapshot shares, or that an earlier release made on btrfs, is made again. So `cp` on XFS no longer leaves a reserve that frees nothing.

The script saves 30 of 30 on XFS, btrfs and ext4, also under a limit of 4 MB.

**Tests.** `TestRivalKeepsNoSOSOutWhereANewFileNeedsRoom`, which was a known bug's, the rest of `parking_test.go`, `TestBackupHasTheSOSThatAreOnlyInTheReserve`, and the model's step "rival".

**What failed.** A trial build went on in the old files after a sync that found no room. XFS saved 6 of 30 before it needed a new file, and btrfs none. That would also let a running copy catch two contents at one place, [which was a bug](../design/store-mending.md#a-failed-sync-used-its-names-and-numbers-again).
At first the reserve was used only after 28 KiB had been cut in vain. A node of 4 MB never got that far, and refused 3 of 30. And a start took a reserve that failed to open for a moment for none, and a head that failed a read for another, which the model showed with ten times as many rivals. Each SOS at first tried every waiting file again, which took seconds on a busy btrfs, and closed a segment.

**Not built.** Spare files with room set aside need a rename, which XFS may refuse, and are spent at the first failure.

**Cost.** Until the files have room, [both copies](bad-byte-in-the-reserve.md) of such an SOS are in one file, and [earlier releases refuse the folder](earlier-release-loses-parked-sos.md). A start reads the reserve's first sector, and waits up to 5 s if that fails. If it fails for longer, what is only there stays unseen until a later start. Each snapshot takes up to 1 MiB more. A folder on btrfs has no checksums of the file system's for its reserve.

## What is left

APFS and ZFS write nothing in place, nor do XFS and btrfs if the disk fills within a minute of a snapshot: `TestKnownBugRivalKeepsSOSOutWhereEveryWriteNeedsRoom`. The fix has not been run on Windows.

## Leads from the model

With ten times as many rivals, 3 of 2,900 fresh lives failed for causes outside the reserve, and two are not mended. In one, a restore over a full folder left `senders` [too old for a forgotten message](stale-senders-after-a-quiet-start.md), which was handed over twice. In one, a good cursor was refused after a failed sync, a kill and a power cut. In one, an SOS waited for ever for the check of a log with a dead sector, in a folder over its limit on a full disk. To let it past the limit while the head is due passed that life, but no smaller test showed the fault, so that was not kept.
