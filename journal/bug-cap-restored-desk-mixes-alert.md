# A restored desk that sends a long alert again in other words garbles it (open)

**Found by** a tester, a model, on real nodes: 7 of 8 alerts whose file had been corrected under the same identifier and time, and 13 of 16 with a block that names no area, at a desk that had run `5668655`. The desk read them before it had caught up. The command exits 0, and `a28b1ab` does the same.

**Cause.** An alert as it was written [has no `sum`](bug-notice-editions-mixed.md), so its two sendings pass for one edition. With a `sum` it did not come, but nodes of earlier releases then mixed even the same words.

**Test.** `TestALongAlertThatARestoredDeskSendsInOtherWordsIsNotMixed`.

**Left to try.** Each part's `source` has a digest of the words, which could tell the editions apart.
