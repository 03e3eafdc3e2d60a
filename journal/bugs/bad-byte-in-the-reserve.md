# One bad byte in the reserve loses the SOS after it (open)

**Found by** a tester, a model, with `bad_byte_in_reserve.py`. It came with [the saving of SOS inside the reserve](busy-filler-on-xfs.md).

**Symptom.** Ten SOS wait in the reserve, the node stops, and one byte of the second is spoilt. The next start has lost nine, and `damaged` is 0. On ext4, `3aad1d37` had them in two files and lost none. On XFS it often refused them.

**Cause.** Both copies are in one entry, and an entry that fails its check ends the row, as a torn write does.

**Test.** `TestKnownBugBadByteInTheReserveLosesTheSOSAfterIt`.

**No fix was tried.** A second row in the other half of the reserve would mend it, and halve the SOS that fit. The saving was not undone, since this takes a program that keeps the disk full, damage, and a restart, all at once.
