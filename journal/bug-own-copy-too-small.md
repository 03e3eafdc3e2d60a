# A running copy lacked older own messages, and those from before the upgrade

**Found by** model testers.

**Cause.** Only the latest 1/64 of the limit had a [second copy](bug-running-copy.md), and only what this release had saved.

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
| Keep the body only in `own0` and `own1` | Not built. A backup that is unpacked over the folder replaces those names, and with them the only copy of all that was saved since. |
| The same, in files whose names are never used again | Left to try. It needs a new format version, and every reader of a thinned segment must follow references. |
