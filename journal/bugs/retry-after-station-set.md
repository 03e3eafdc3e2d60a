# A retry became a second call once the station was named

**Found by** a model tester, with `retry_after_station_set_doubles`.

**Cause and fix.** An id covers `via` and the device. The node now keeps its last eight names in `station/names.json`, and asks the store, by id, for a first try under each name and each of the phone's devices. That needs no index. Leaving `via` out was considered: it is often a resident's only place, and earlier releases would lose it.

**Test.** `TestARetryKeepsItsIDUnderAnyNameOfTheStationAndInAnyRole`. **Cost.** One signature for each former name. **Left.** A node that has lost the first try, and has another name, still makes a second call.
