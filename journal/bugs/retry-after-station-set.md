# A retry became a second call once the station was named

**Found by** a model tester, with `retry_after_station_set_doubles`.

**Cause and fix.** An id covers `via` and the device. The node now keeps its last 100 names in `station/names.json`, and asks the store, by id, for a first try under each name and each of the phone's devices. That needs no index. Leaving `via` out was considered: it is often a resident's only place, and earlier releases would lose it.

**Test.** `TestARetryKeepsItsIDUnderAnyNameOfTheStationAndInAnyRole`. It kept 8 at first, until the load harness renamed a station 15 times between two tries (`TestAStationRemembersTheNameOfAFirstTryThroughManyOthers`). **Cost.** One signature for each former name. **Left.** A node that has had 100 names since, or has lost the first try and has another name, still makes a second call.

**Why no id can outlast that.** An id covers the whole body. The body of a call has `via`, which a desk of an earlier release reads only there. That of an act says what its node had seen, and a stamp that a restored node must not use twice. A node that has lost the first try has neither. The only way out is a first message with nothing but the request, and a second with the rest, as for [`continues`](retried-continues-makes-two-calls.md). That caused four bugs there. For every call and act it would double a shelter's SOS, and earlier releases would lose the resident's place. It was not built.
