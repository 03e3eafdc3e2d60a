# Two known-bug tests tried too few seeds

**Found by** an auditor, which was a model. After any change of timing, the test that is now `TestKnownBugTownOnPhoneBluetoothRefusesStatusOrIsLate` would have missed its bug about one time in three, and `TestKnownBugHubsInSeriesAreLate` one in five.

**Fix.** They try up to 40 and 160 seeds, for 8 and 16, and still stop at the first that is late. At the known rates they now miss one time in 200, and less than one in a million.

**Left.** `TestSOSThatFillPhoneBluetoothAreOnTime` and `TestFullTownSavesOnlyTheStatusThatItClearsInTime` can also fail after a change of timing. They would then show a real miss, so they are as they were.
