# On XFS and btrfs, a program that keeps filling the disk keeps SOS out (open)

**Found by** a model tester (`busy_filler_keeps_sos_out_on_xfs_btrfs`). 30 of 30 SOS got 507 on each, and on ext4 under a limit of 4 MB.

**Cause.** After a failed sync of others' messages, an SOS needs a new head and a new segment. XFS needs room to make those files, and btrfs to write them, and the other program takes whatever is cut from the reserve. On ext4, a reserve of under 64 KiB was never moved to the open files.

**Fixed on ext4.** A small reserve is moved too, 28 KiB at least. The script's node of 4 MB then saved 27 of 30, by which it had spent that reserve. `TestSmallReserveSavesSOSBesideAProgramThatGoesOnFillingTheDisk`.

**Left.** XFS and btrfs: `TestKnownBugRivalKeepsSOSOutWhereANewFileNeedsRoom`.

**What failed.** A trial build went on in the old files after a sync that found no room. In two runs on each, XFS saved 6 of 30 before it needed a new file, and btrfs none, since it refused even the open log. That would also let a running copy catch two contents at one place, [which was a bug](../design/store-mending.md#a-failed-sync-used-its-names-and-numbers-again).
Left to try: keep the next start's head and files ready, with room set aside.
