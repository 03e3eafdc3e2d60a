# A running copy lacked older own messages, and those from before the upgrade

**Found by** model testers.

**Cause.** Only the latest 1/64 of the limit had a [second copy](running-copy.md), and only what this release had saved.

**Fix.** The two files hold every own message while both copies fit in five eighths of the limit. A start compares them with the log's count of own bytes and lists what they lack. Syncs add that as there is room, so a full folder stays within its limit.

**Test.** `TestCopyOfARunningFullNodeHasAllOfManyOwnMessages`, `TestMessagesSavedBeforeAnUpgradeGetASecondCopyWithinTheLimit`.

**Cost.** Own messages take twice their bytes from the room for others'. Every start reads the files, and the first after an upgrade reads the log back to the oldest own message.

**Later.** The files were also bounded at 64 MiB, and are no longer (`TestCopyOfARunningNodeHasAllOfVeryManyOwnMessages`). With a million own messages a start takes 6.1 s where it took 1.7 s
(one run each, under load). After damage they are read 8 MiB at a time.

**Left.** Once own messages take about a third of the limit, only the latest have a second copy (`TestCopyOfARunningNodeThatIsFullOfItsOwnHasThemAll`). A copy is sure of a message only if one name has it from
the listing to the reading, so no scheme that moves messages can do.

| way | result |
| --- | --- |
| Never drop a second copy | Tried. It passes that test, and breaks three others: own status leaves no room for others' calls, own messages are refused at under half of the folder, and those that damage took cannot come back. |
| Thin in place | Not built. No segment with an own message could be joined, so the files would grow in number without bound. |
| Keep the body only in `own0` | Built: see below. |
| The same, in files whose names are never used again | Built: see below. |

## The second attempt: references

Every own message was appended to a file that is never dropped. Once two copies no longer fitted, thinning synced that file and kept a reference in place of the body. `entries` followed those, so no other reader changed.
The first form used `own0`. The second began a file with a new random name at each start and at each segment's worth of bytes. Figures are from the fake disk, one run each.

| | today | one file | new names |
| --- | --- | --- | --- |
| the running copy has all | no | yes | yes |
| of 375 own messages, lost when a stopped node's backup is unpacked over its later folder | 0 | 143 | 0 |
| the same with a running node's backup | 0 | not run | 14 |
| own SOS that fit in 4 MiB | 9,749 | 9,032 | 8,894 |

**Why it failed.** Both forms trade this loss for another. A copy may be listed just after a save, so a message's one lasting name is a file that is still growing. A backup has the start of that file, and unpacking it cuts
off the only copy of what followed. Only a file for each sync would escape that, at a block a message. Today's loss leaves the original whole, and this one would not.
Both forms also refused own SOS that are saved today (`TestMessagesThatComeBackKeepToTheLimit`, `TestOwnStatusBesideASnapshotLeavesRoomForSOS`), since no second copy can give way. They could not read
history with no descriptor to spare (`TestFolderWithMoreSegmentsThanOpenFiles`), and the second failed `TestPowerCutAtEveryStepOfGivingUpSpace`. Those were not looked into. Neither had the new format version that it needs.
