# One bad byte in the reserve lost the SOS after it

**Found by** a tester, a model, with `bad_byte_in_reserve.py`. It came with [the saving of SOS inside the reserve](busy-filler-on-xfs.md).

**Symptom.** Ten SOS wait in the reserve, the node stops, and one byte of the second is spoilt. The next start had lost nine, and `damaged` was 0.

**Cause.** Both copies were in one entry, and an entry that fails its check ends the row, as a torn write does.

**Fix.** The row is there twice, in the even sectors and in the odd ones, and a reader takes each entry from either. Two halves would not do, since the reserve is cut from its end.
An entry had the same bytes for the log and for the file of own messages, so the second is now deflated against the first. A row of `d15e774e` is read as it is, and goes on in that form until it is cleared.

**Cost.** On a full XFS, a reserve of 1 MiB took 1,415 calls of 18 bytes, against 1,948, in one run each. Damage to both copies of an entry still ends the row uncounted.

**Tests.** `TestBadByteOrSectorInTheReserveLosesNoSOS`, which failed before, and `TestReserveOfReleaseD15e774eOpensWholeAndTakesMore`, on a folder that the store of that release wrote.
