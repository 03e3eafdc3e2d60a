# One cut-off command held up the Cancel of every later order of its chain

**Found by** a model tester, as a regression of [the fix for a Cancel amid its order](cap-end-amid-order.md). It was never released. An alert was cut off, and updates replaced it. A Cancel in other words then left the last standing, with exit code 1.

**Cause.** Any unfinished alert before the Cancel might have had the area that it named.

**Fix.** The opening has the alert's areas too, so that is known. An unfinished alert that the order follows no longer holds anything up.

**Test.** `TestAnAlertThatWasCutOffAndThenReplacedNeedNotBeReadAgain`. **Cost.** Four bytes for each area.

**Left.** An earlier release that repeats a cut-off order of many areas writes a shorter record than the opening says. The order stays unfinished until this release reads it.

**Test today.** `TestNoticesAreThoseOfAPlainModelHoweverAlertsAreRead`, only in part: it always reads an interrupted alert again before it checks. The tests that are named above are gone.
