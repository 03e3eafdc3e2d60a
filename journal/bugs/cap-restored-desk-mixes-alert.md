# A restored desk that sent a long alert again in other words garbled it

**Found by** a tester, a model, on real nodes: 7 of 8 alerts whose file had been corrected under the same identifier and time, and 13 of 16 with a block that names no area, at a desk that had run `5668655`. The desk read them before it had caught up. The command exited 0, and `a28b1ab` does the same.

**Cause.** An alert as it was written [has no `sum`](notice-editions-mixed.md), so its two sendings passed for one edition. With a `sum` it did not come, but nodes of earlier releases then mixed even the same words.

**Fix.** Each part's `source` already has a digest of the words. Where a long notice has no `sum`, a node tells its editions apart by that, as the tester had suggested.

**Test.** `TestALongAlertThatARestoredDeskSendsInOtherWordsIsNotMixed`. The tester's script left 5 of 16 alerts whole before, and 16 of 16 after.

**Cost.** One checksum for each part of a long notice; no message changes. Which of the two sendings stands is still a matter of chance, as for a short alert, until the desk has caught up and reads the file again. A node of an earlier release can still mix them.
