# A cut-off sending of a long alert hid a whole one

**Found by** a model tester, as a regression of [the fix for a restored desk](cap-restored-desk-mixes-alert.md). It was never released. A long update was cut off, and the desk was restored from before its chain and read it again. Phones showed one part of three, for 6 of 16 alerts.

**Cause.** Editions were told apart by all of `source`, which also names the first alert of the chain. The restored desk knew another, so the same words were two editions, and the incomplete one could win.

**Fix.** Only the digest of the words counts, and the length of `source`, which decides where the text is cut.

**Test.** `TestARestoredDeskCompletesALongAlertThatWasCutOff`. **Cost.** None.

**Test today.** `TestRepeatingALongAlertThatWasCutShortCompletesIt`. The tests that are named above are gone.
