# An earlier release loses the SOS that are only in the reserve (open)

**Found by** a tester, a model, with `earlier_release_cuts_reserve.py`. It came with [the saving of SOS inside the reserve](busy-filler-on-xfs.md).

**Symptom.** SOS wait in the reserve, and the operator goes back to `8177236a`. That shows none of them. If the disk has room, they are back after the next upgrade. If it is still full, the first hand-over cuts the reserve to nothing: 26 of 30 were then gone for good, at a node with no neighbour.

**Cause.** Earlier releases take the reserve for a file of nothing.

**Test.** `TestKnownBugEarlierReleaseLosesTheSOSThatAreOnlyInTheReserve`, which cuts the reserve as they do.

**No fix was tried.** An earlier release refuses a folder only for the version in its head, and the disk has no room for a new head. To write over the old one in place might do, except on btrfs. The saving was not undone: without it, such a disk refuses every SOS, with no going back needed. The changelog and the manual say to make room first. A backup that this release makes has those SOS, and `8177236a` read them once that was restored to an empty folder.
