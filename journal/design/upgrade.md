# Upgrading released folders, and backups

Format 3 shares no file with formats 1 and 2. Four releases wrote those, and the last needed about 1,500 lines to guess which files of a mixed folder were the right ones.
The job was to lose nothing from any of them, and to keep none of that code.

## The reader

`released` lays the files in a row, and reads each stretch from the file that has been thinned least. What only other files have is appended. Its oracle is 17 folders that the
released programs made, with what each program then showed of its own (`makesamples`). They are also unpacked over each other in pairs.

| when two files disagree | result |
| --- | --- |
| keep the cursors before the first disagreement | Wrong. The courses had parted earlier, in a file that the unpacking had overwritten. A checked cursor then led past a message that its reader never had. |
| give all history new cursors, and drop the marks of "passed" (chosen) | No reader of any pair misses a message. |

A second mistake: the copies of own messages were searched first. They supplied the other course's messages, and so hid that the segments disagreed.

Before the old store was deleted, about 1,950 folders from its own fault tests (torn writes, twins, splits, half-done thinnings, mixed backups) were opened by both stores, and the answers compared.
That found two losses: the salt was not worked out from a short file of another folder, nor from `own0` alone. No folder got a mark of "passed" that it had not had.
The new reader asks for a resume after more kinds of damage, and puts the count of a damaged thinned entry at the end of its file.

## Converting

| option | for | against |
| --- | --- | --- |
| old files as read-only segments | no copy | the store reads three formats for ever |
| new records that point into old files | no copy | a second kind of read in every path of the store |
| convert, a few megabytes at a time (chosen) | the store knows one format | needs room and time |

Only the last was built. A plan of a few bytes a message is stored first, so that any step gives the same bytes whatever else has gone. That also made the cure for "needs room" small:
a wrapper of the folder works out the files that are not made yet. A read-only disk, a snapshot of hard links and a clone all use it.

What failed:

- **Marks before the plan.** The power was cut at every step of every folder, and again in the next start. Two of those runs lost keys. A start had removed the marks of finished steps when the plan's
  own removal was not yet durable. The plan came back, and steps were repeated without their files. A cut at every seventh step had not shown it.
- **Small steps on a full disk.** A log of 50 MB with 256 KB free, and no index to delete, became 1,469 steps. Their blocks wasted more than the room, and the store made room by giving up the *newest*
  messages, since a file can only be cut from its end. Now the steps stay large, the store drops the oldest unconverted, and their bytes are punched out: 2 s in place of 19 s, or never. Only Linux does that.
- **Noticing a clone at half of the room.** On btrfs with about 95 MB free, that left the disk short, and the store gave up 22,441 of 37,707 messages. It now stops at a sixteenth, after a sync, and gives up none.

| single runs on a busy machine | 3 million messages of format 1 | a full folder of 2 GB |
| --- | --- | --- |
| one step at a time | 16 s, 106 MB | 33 s, 193 MB |
| the next steps on three more cores | 8 s, 157 MB | 26 s, 257 MB |

The two passes that make the plan are still on one core.

### A long log that can only be cut

Without holes, as off Linux or on FAT, a log of format 1 frees room only from its end. If it fills its disk, the upgrade waits with all of it held, and new messages then need room that its oldest cannot give at once.
These are 10,000 messages in 4 MB, with 120 KB free, after 200 s of sends (`TestKnownBugLongLogThatCanOnlyBeCutGivesUpStatusOutOfTurn`).

| | messages held | SOS given up | sends refused | oldest first |
| --- | --- | --- | --- | --- |
| with holes | 8,081 | none | none | yes |
| without (chosen) | 4,000 | none | none | no, but the newest 500 stay |
| telling the store that its oldest free room too (`7e97a669`) | 2,371 | 824 | 2 | yes |

To give up one step in eight from the middle, during the upgrade, should hold about as many as holes do. It was not built: the upgrade itself would then lose messages, before anyone could make room.

## Backups

The study had the node hold off deletion. An open file does that without the node's help, so `backup` opens all files, and lists again until no name has changed.
Opening logs only in their turn was rejected, since a missing log can read as damage. The archive is ZIP and not tar, because its end has the list, the sizes and the checksums:
a cut-off file, or a lack of room, is known before a byte is written.

The study had `restore` build a new folder and swap the two. A data folder is often a mount point, and the swap would drop later messages and receipts for nothing. So it adds to the folder in place.
Two versions of that were wrong:

- It brought back logs that the node had given up, which pushed out later ones.
- It put own messages that a damaged backup lacked into a foreign file. The ledger still had their keys, so the store dropped them. Sound records are now written over the backup's at their own offsets.

Forty backups of a full node of 4 MB, under a flood and its own sends, were each restored into an empty folder and over the killed one. None lacked a saved message or showed damage, and the killed one's receipt always stood.

## On real, tight disks

The folder had 36,200 messages in 79 MB, from `b099ad5`, on loop devices and tmpfs. Each figure is one run: the messages held after the start and one SOS.

| disk | `b099ad5` | first upgrade | now |
| --- | --- | --- | --- |
| ext4, no block free | 12,364 | 12,290 | not run again |
| tmpfs, 30 MB free | 16,312 | 17,777 | not run again |
| btrfs, 78 MB free | not run | 29,913 to 36,201 | 36,201 |
| btrfs, 85 MB free, beside a clone | not run | 32,697 | 36,201 |

- Under 64 MB free, the loss is the rule that leaves room to other programs, and the old release has it too.
- A clone was found only by converting until room failed to come back, and again at each start. Linux is now asked (`FIEMAP`), and the guess is left for file systems that do not answer.
- btrfs counts a deleted file as free later, which passed for a clone and lowered the store's limit. One `syncfs` at the end did not help (29,913), since the upgrade had by then gone into the background. On a tight disk it now follows each deletion whose room has not come back.
- A full desk still pays for the index of calls, which was in memory before: at a limit of 24 MB, with a fifth of SOS, 40,871 messages became 35,052.

## Hard folders, and times

| the folder is | the node |
| --- | --- |
| on a nearly full disk | converts a few megabytes at a time, in the room that the old index leaves. Like any node, it gives up other phones' oldest messages [while the disk is short](../../docs/engineer/storage.md#a-full-disk). |
| beside a snapshot (`cp -al`, btrfs) with no room for a copy | runs from the old files, more slowly, and converts them once there is room. |
| on a disk that is read-only, or has no room at all | shows history and relays. It upgrades, and saves again, once it can write. |
| several old backups, unpacked over each other | keeps every message of each, and asks the inbox's program what it has. If they disagree, readers of history begin again. |

| folder | upgrade | most memory for that | backup | restore |
| --- | --- | --- | --- | --- |
| 3 million short messages, 1.2 GB | 8 s | 160 MB | 2 s | 2 s |
| full at 2 GB, after 10 hours of peak | 26 s | 260 MB | 3 s | 7 s |

These are single runs on four cores of a busy AMD EPYC VM, on ext4, with the files cached. The folders are from `bench/stores fill` and `bench/days` of earlier releases.
An upgrade reads the folder three times and writes it once, so allow some minutes on an SD card, and upgrade before an incident.
