# An update that expired was no longer lacked

**Found by** a model tester (`expired_update_clears_lack`). The shelter went on showing the edition before, which had no end.

**Cause.** The roll left out expired orders.

**Fix.** A station that holds another edition lacks the end.

**Test.** `TestAStationLacksTheEndOfAnUpdateThatItMissed`, which failed before.
