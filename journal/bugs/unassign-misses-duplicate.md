# A recall missed the duplicate that the crew had

**Found by** a model tester, with `unassign_misses_duplicate`.

**Cause and fix.** `unassign` now goes to each member that the crew has. Acts on duplicates also carry `once`, so a retry repeats none.

**Test.** [The model of joined calls](duplicates-plea-leaves-row-resolved.md).
