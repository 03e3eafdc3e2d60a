# A desk that was built on `rescue` sent no implied withdrawals

**Found by** a model, from reading.

**Cause and fix.** The command assembled its own station, and only it ran `sendEnds`. The app had two writers, which each followed calls up. All now start in `station.OpenAttended`, and the API uses the station's writer.

**Tried first.** Having the API's index ask for the trusted keys at each read, in place of each request. A slow answer then held the index's turn, and `TestNoRoleWaitsBehindAnothersReaders` failed.

**Test.** `TestADeskWithdrawsWhatAlertsHaveEndedUnasked`.
