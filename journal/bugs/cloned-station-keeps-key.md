# A copy of a station's folder never took a key of its own

A tester, which was a model, found it at `8177236a` with the script `cloned_station_hides_cut_shelter`. The desk listed the two shelters as one, and did not see that one lacked an order.

**Cause.** A copy gives up the key only if it has sent nothing, and a station reports as soon as it starts.

**Fix.** A station's report does not make a place the key's home.

**Test.** `TestACopiedStationThatHasOnlyReportedTakesAKeyOfItsOwn`, which failed without the fix.

**Cost.** Each send's body is looked at once more.
