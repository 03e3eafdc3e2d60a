# With a dead block under `format`, a node started and refused every SOS

**Found by** a tester, a model, on real ext4: at an upgrade from format 1, or with the adjacent block under the header of `log` dead too.

**Cause.** With both headers to write, the first failure ended the attempt, and no group may be written before a header is.

**Fix.** One header is enough. A `format` that can be neither read nor written is replaced by a new file, which lies elsewhere.

**Test.** `TestDeadSectorUnderTheFormatKeepsNoSOSOut`. **Cost.** None.

**Test today.** `TestSOSIsSavedBesideADeadHead`. The tests that are named above are gone.
