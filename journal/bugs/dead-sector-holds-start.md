# A dead sector held a start up for minutes

**Found by** a model tester (`dead_sector_holds_start_for_minutes`). The node was not up after 150 s.

**Cause.** The start counted its tries, and each took a second or more.

**Fix.** It counts their time. A file of keys gets five seconds if the folder has given nothing up, since the logs then have all that it had, and otherwise a minute.

**Test.** `TestOneBadFileHoldsAStartUpOnlyForSeconds`.

**Cost.** None.

A full folder's file also gets only five seconds if each of its segments still has its log: `TestDeadKeysWhoseLogsAreThereHoldAFullFoldersStartOnlyForSeconds`.

## A file with the only keys of some messages still gets a minute

`TestKnownBugDeadSectorInAFullFoldersKeysHoldsItsStart` shows it.

**An attempt.** The wait was cut to 25 s, and that test's start was in time. But a failure of 40 s then cost the folder all 1,503 ids of messages that it had given up, and shut its inbox. With the minute it lost none. It was not kept.

**Left to try.** A start needs only the file's last sectors, which have its contents. A second copy of those in another sector would let it go on, at the cost of a block for each file and a new format.
