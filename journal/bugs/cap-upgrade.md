# Alerts went wrong against notices from before the upgrade

**Found by** a model tester.

**How it showed.** An old Update, read again, put a cancelled evacuation into force. A Cancel for one county ended a warning for two.

**Cause.** Such a notice names only its chain's first and last alerts, and records no areas.

**Fix.** An alert that is older than the chain's last edition is not sent. The areas are read from the paragraph that lists one that the Cancel names.

**Tried first.** Looking for the label "Area:", which those notices turned out not to have.

**Test.** `TestAlertsFollowTheNoticesOfAnEarlierRelease`, `TestACancellationForOneAreaLeavesTheOthersOfAnEarlierReleasesNotice`.

**Cost.** None.
