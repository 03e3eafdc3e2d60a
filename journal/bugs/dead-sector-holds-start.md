# A dead sector held a start up for minutes

**Found by** a model tester (`dead_sector_holds_start_for_minutes`). The node was not up after 150 s.

**Cause.** The start counted its tries, and each took a second or more.

**Fix.** It counts their time. A file of keys gets five seconds if the folder has given nothing up, since the logs then have all that it had, and otherwise a minute.

**Test.** `TestOneBadFileHoldsAStartUpOnlyForSeconds`.

**Cost.** None.
