# A bad certificate raised no alarm

**Found by** a model tester (`bad_certificate_raises_no_alarm`).

**Cause.** The metric gave the end of the last certificate that was read, whatever its name, its start or the state of its files.

**Fix.** It is 0 in those cases.

**Test.** `TestACertificateOfWhichBrowsersWarnHasNoTimeLeft`. `TestTheCountysFilesAreFollowedAndNeverStopTheShelter` expected the old value for a broken file, and now expects 0.

**Cost.** It can be 0 for 5 s during a renewal.
