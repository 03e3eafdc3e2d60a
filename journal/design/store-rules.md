# The store's exact rules, for faults and full disks

This is how it stood at `7c5e9c0`. [The manual](../../docs/engineer/storage.md) has the files and the outline.

A folder with room keeps merged `keys` files and empty drafts (`*.new`) for an hour, so that a copy finds all that it has listed.
Files are readable by their owner alone, also after a restore that lost their modes. The node holds the folder itself, not its path.
So one that starts before its disk is mounted keeps to the hidden folder.

## Faults

| fault | what happens |
| --- | --- |
| kill or power cut | Everything synced is kept. A start reads the segments that were not closed, and the node's own messages. |
| failed sync | Every write since the last good sync is forgotten and cut from the files. Those sends fail, and relayed messages are fetched again. The next messages begin a new segment under a new `R`, since a copy may have the failed ones. If the next fails too, the node relays from memory, and tries the disk once a second. |
| failed read | It is no damage. History and the inbox stop short of it, and fail with `unreadable` or wait. Sends and relaying go on. After 5 s neighbours are told to look elsewhere. After a minute the sector counts as damaged, unless the whole disk fails. A start tries for 5 s. |
| damaged or missing file | It is logged and counted once. A copy is made again from the other files. A message that no file has is fetched again, reappears at the end of history, and is not handed over twice. Once a folder has been half full, a missing log counts as given up. |
| damaged or missing `keys` file | It is made again from the messages, while sends go on. Keys of messages that were given up are lost, so the inbox stays shut until the application has said which ids it has. |
| damage that hides what was handed over | The inbox stays shut in the same way. This takes damage to a log that has no `keys` file, and happens once for each. Each seal counts the ids of resumes, so the loss of any shows. |
| both heads damaged | They are made again from the files' names. Readers of history begin again. |
| an old copy | The application's receipt is unknown, so it is asked what it has. The files need not be from the same moment. |
| a backup unpacked over the folder | Files that `head` does not lead to are of another history. Their messages are added again, the node's own first, and others' as far as they push out nothing newer. Then those files go, and the application is asked what it has. |
| read-only disk | Sends fail. History is shown and passed on, also after a restart. |
| a disk that hangs | Sends and hand-overs wait for writes. A read holds the node up for a quarter of a second, and never counts as damage. While one of a `keys` file hangs, sends are saved, and others' messages are relayed from memory. |

Damage is found by any read, and by a scrub that checks 64 KiB of messages and of keys each second.
A node refuses to start only if neither copy of its key or of its head can be read, or if the folder is a newer release's or another program's.

## A full disk

The limit is `MaxBytes` (`--max-bytes`). By default it is half of the space that the folder could reach, so that one clone or snapshot fits beside it.
While the disk is short it is lower: the node leaves other programs a twentieth, from 64 MB to 1 GB, unless that would leave it under 32 MB.
Deleting a file that a snapshot has too frees nothing, so the limit falls only once for each snapshot, and old files stay once new ones have all the room that is left.
The node sees hard links on Unix, and clones on Linux's XFS and btrfs.

Segments grow fast from 32 KiB to 8 MiB, or to 1/64 of the limit. Files go whole. Only to meet a lowered limit does the node keep the newest part of one, if that is over a quarter of the limit.
From 88% of the limit (94% of 2 GB) the node deletes from whichever kind is furthest over its share:

| kind | keeps | share, from 64 MB up |
| --- | --- | --- |
| logs | everything | 36% |
| SOS | every SOS, and every word on a call | 52% |
| lots | one SOS in 128, and one status in 1,024. A smaller folder draws up to 16 times as many | 6% |
| spares | second copies of own messages | 6% |

- **A phone's own messages are never given up.**
- **Each phone draws its own lot.** Among 40,000 phones an old status is on about 40, and an SOS on 300. A mesh of ten has no such cover.
- **Standing orders stay,** in up to an eighth of the room that own messages leave, and 2,048 messages. They are [notices](../../docs/county/notices.md) and their withdrawals,
  of any key, since a relay may not trust the desk that the phones beyond it do. Those of trusted keys that are in force go last.
- **A call keeps its end.** Words on a call are kept as SOS are, and draw the call's own lot. An end that came by catch-up can go a little before its call, so the feed marks an old call `partial`.
- **Oldest** goes by the median of the senders' clocks in a file, or by its newest message that came by catch-up, since a catch-up arrives backwards. The last eighth to arrive always stays, and a file that is stamped in the future goes in the end.
- **Cursors stay good.** History passes over what is gone, and the next entry, or else the page, has its count in `GivenUp`. An application that had not taken
  those messages finds the count in its next batch, less those that it has listed in a resume. Forgotten ids are taken to be listed only if a message next to them is.

`status` says how far back the node has every message and every SOS, but for those of a clock that is over five minutes ahead, and for one in 1,024 of those that it never had.
`disk_full` is true from five eighths of the limit once it does without any.

### Catching up

One catch-up fetches about what the folder can keep, the newest first, with half of that open to status however many SOS there are.
Within that half [only newer messages count against a key](../bugs/older-status-before-newer.md), whichever link brought them.
Of the rest the node takes only the keys, at 9 bytes each, so that later searches find only what is new, whatever its time.

A neighbour that has given a message up says so, and the node asks its other links. While it has a use for such messages it says `catching_up`,
counts them in `unavailable`, and asks each new link for them, on at most 1% of the radio. A node with room has a use for all of them. A full one
asks for two minutes, and after that only for those newer than the middle of its whole segments, and for any SOS that is newer than those it has had to give up.

A key does not show that its message is an order. So a node that keeps orders names them to each neighbour that is short of room, which fetches them whatever their age.

### Fetching for a neighbour

A full phone does not stand between a message and a phone with room for it. It [acts as a pipe](../../docs/engineer/protocol.md#catching-up), and keeps up to 2,048
such messages in memory while they pass. It stores only those that it has a use for itself.

### When the memory is full

The keys of messages that a node does without, its *memory*, may take half of the room that its own messages leave. Past that the node forgets its oldest keys by their
senders' clocks, status first until SOS has four fifths of the memory. The forgotten span starts a month before the bulk of them, so it spares a clock that was never set.
Keys that a neighbour has only named, with times in the future, get at most a quarter of the memory.

The node still knows the latest time of each sender's messages that it gave up. A message in the forgotten span that is later than that is new, and any other
may be a repeat, whatever age a neighbour gives it. So in the forgotten span:

- The node's own sends work as before. So does a live message from a slow clock, which is later than all that its sender sent before.
- A live message that may be a repeat is never handed over. If it is over five minutes earlier than its sender's latest, as from a clock that was set back, it is stored and shown, and counted in `given_up`. Otherwise it is only relayed.
- The node cannot compare keys there. It has each neighbour list its latest arrivals in the span instead, as many as the node could keep and up to 16 MiB, and all later ones, and fetches those that are new. So it catches up on a slow clock, and on everyone once a fast clock has driven the span over the present. Older arrivals are [gone through slowly](../../docs/engineer/wire.md#recalling-arrivals), which also brings back its own after a restore.
- It offers what it still holds there, its own messages, orders and its lot, to the first search of each link. A phone that calls through a relay searches the nearest 32 such phones once, and again when they have changed, on 1% of its radio.
- A twin with a later time can be handed over again.

The folder has room for one sender in each 2 KiB of its limit, from 64 to 65,536. For those longest unheard, it keeps one time in common. After the loss of `senders`, any message up to the latest that was given up may be a repeat. A live one that is over a minute earlier than that is stored and shown, so a slow clock is heard.
The inbox does not hand it over, and counts it in `given_up`.

### What is still refused

| write | is refused |
| --- | --- |
| the phone's own status | once its own messages take five eighths of the limit, or the disk is full |
| its own SOS | once they fill `MaxBytes`, or the disk is full and the node has nothing left to give |
| a hand-over | only on such a disk. It has the last quarter of the reserve to itself |
| a resume | if it lists more ids that the node does not know than one for each 224 bytes of the limit. That is 9 million on 2 GB, after a wipe. The application must then list only its latest, and leave out repeats itself, as `Consume` and `floodlight inbox` do |

A long resume goes in steps, between which the node works on. If a crash or a failed sync ends it, the inbox stays shut until the next.

### A disk that has failed

Other programs can fill a disk faster than the node gives way, and a quota does not show as free space. When an SOS or a hand-over finds no room,
the node cuts its reserve shorter, and then deletes others' messages. Those two come before the limit, which they may pass while the disk fails to delete. Sends are also refused while about 8 MiB wait for a stalled sync.

Meanwhile, and when its own messages fill the folder, the node relays from memory, and says `catching_up`. It keeps 2,048 messages, of which status can take the room of no SOS until there are 1,024.
It remembers the keys of 65,536 status and 524,288 SOS before those, and fetches one again when a neighbour asks for it. Past that it forgets as above, and
tells its neighbours. When it finds room, it writes the live messages that it has kept, and then the SOS, and then fetches the rest.
