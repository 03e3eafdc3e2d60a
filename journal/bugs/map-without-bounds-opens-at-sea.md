# A map with no bounds opened at 0,0

**Found by** a model tester (`map_without_bounds_opens_at_sea`).

**Cause.** The check of the header allowed bounds that were all zero.

**Fix.** The node refuses that file at its start, like other bad ones, and says how to mend it.

**Test.** `TestRefusesAFileWithNoBounds`.

**Cost.** A node with such a file no longer starts until it is mended or left out.
