# A duplicate that was closed alone had no row

**Found by** a model tester, with `closed_duplicate_cannot_reopen`.

**Cause and fix.** Any main call stood for any ended duplicate. It now stands only for one in its own state, or one that its caller has ended.

**Test.** [The model of joined calls](duplicates-plea-leaves-row-resolved.md). **Cost.** More rows under Ended.
