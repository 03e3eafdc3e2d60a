# An earlier release lost the SOS that were only in the reserve

**Found by** a tester, a model, with `earlier_release_cuts_reserve.py`. It came with [the saving of SOS inside the reserve](busy-filler-on-xfs.md).

**Symptom.** SOS wait in the reserve, and the operator goes back to `8177236a`. That showed none of them. On a disk that was still full, its first hand-over cut the reserve to nothing, and 26 of 30 were gone for good.

**Cause.** Earlier releases take the reserve for a file of nothing, and refuse a folder only for the version in its head. The disk has no room for a new head.

**Fix.** Before the first write is saved there, the version in the file `format` is raised by two, in place. It is lowered once every file has its bytes. Only eight bytes change, and `head` is not touched. A backup has the usual version.
`8177236a` and `d15e774e` both refused such a folder on a full ext4, XFS and btrfs.

**What failed on btrfs.** It keeps so small a file in its tree, where a write needs room. Neither the mark against copying on write nor `fallocate` prevented that. What works is to write a whole block, sync it, and cut the file short.
So the chore that makes a shared reserve again does that for `format`, a second after each new head, and after a snapshot.

**Not taken.** Another name for the reserve would keep it from being cut, but the earlier release would then run without those SOS.

**Left.** If the disk refuses the write in place, the SOS is saved unguarded, and the write is tried every four seconds. That takes a btrfs that was already within 16 MB of full when the head was last written.

**Tests.** `TestEarlierReleasesRefuseAFolderJustWhileSOSAreOnlyInItsReserve` and `TestNewHeadLetsNoEarlierReleaseInWhileAFileLacksItsSOS`, which failed before. The fake disk has no model of btrfs's small files.
