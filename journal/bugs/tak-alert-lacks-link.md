# ATAK raised no alert for a call

**Found by** a model tester, in ATAK's source (`tak_alert_lacks_link`).

**Cause.** `EmergencyAlertReceiver.fromCot` drops an alert with no `link`, so only a marker is drawn.

**Fix.** Each alert links to its own marker, with its own type and the relation `p-p`. That is what `fromCot` wants before it takes the marker's whole name. A link to nothing would have the title cut at the dash in the call's code.

**Test.** `TestAnAlertLinksToItsOwnMarker`. No ATAK was run.

**Cost.** None.
