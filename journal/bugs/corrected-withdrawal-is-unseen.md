# A corrected withdrawal raised no alert

**Found by** a model tester (`corrected_withdrawal_is_unseen`).

**Cause.** The page and the app knew a withdrawal by the edition that it ended, and not by its words.

**Fix.** Its words count too.

**Test.** `TestACorrectedWithdrawalIsAnAlertThoughTheFirstWasPutAway` and `TestEachChangeOfAnOfficialNoticeSoundsOnce`, which failed without it. **Cost.** After its upgrade, the app tells once more of each withdrawal that it lists.
