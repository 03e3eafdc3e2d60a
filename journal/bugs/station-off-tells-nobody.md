# `station off` told nobody

**Found by** a model tester (`station_off_tells_nobody`). A shelter that was restored from before `station set` stayed on the list.

**Cause.** A node that started as no station took it that it had said so.

**Fix.** It says so the first time that it is asked in each run.

**Test.** `TestAStationThatHasLostItsSettingCanStandDown`, which failed before.
