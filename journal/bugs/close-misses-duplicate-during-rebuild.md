# A close missed a duplicate while the index was built

**Found by** a model tester, with `close_misses_duplicate_during_rebuild`.

**Cause and fix.** It read history only back to the main call. A helper's or a desk's act now reads it all.

**Test.** `TestACloseReachesADuplicateThatTheIndexHasYetToRead`. **Cost.** Those acts wait for the index.
