# A running copy of a desk took the desk off the lists of stations

**Found by** a model tester (`silent_twin_takes_desk_off_list`). A regression from [a desk that shows its clock](slow-desk-order-arrives-expired.md), never released.

**Cause.** A desk that is no station says so every 3 minutes while its order stands. A copy of its folder from before `station set` has the same key, and so said that for both.

**Fix.** A node does not say it while the latest word under its key is a station's.

**Test.** `TestACopyOfADeskThatIsNoStationLeavesTheDeskListed`.

**Cost.** A desk that has lost its setting does not show its clock until `station set` or `station off`.
