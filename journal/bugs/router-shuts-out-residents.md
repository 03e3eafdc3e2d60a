# Residents behind a router got no order

**Found by** a model tester (`router_shuts_out_residents`). After 45 s, 13 of 1,000 pages had it.

**Cause.** An address's one turn was held while its request queued behind crews, in [a shared room](crews-blank-the-desk.md).

**Fix.** Residents queue only with residents, whose boards are quick. All 1,000 then had the order, but a poll still took 5 s: a turn that lost the CPU to a crew was followed by a rest three times as long. Only a turn's first 2 ms now count threefold, and crews' boards are made one at a time.

**Test.** `TestNoRoleWaitsBehindAnothersReaders`.

**Cost.** None.
