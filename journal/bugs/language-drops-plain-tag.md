# `--language en-US` dropped a block tagged `en`

**Found by** a model tester, by reading.

**Cause.** A tag matched only if it was as narrow as the one asked for.

**Fix.** A wider one matches too.

**Test.** `TestARegionsLanguageKeepsBlocksWithNoRegion`.

**Cost.** None.
