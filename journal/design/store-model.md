# A model of the store

The new store had none of the old one's fixes, and its tests took one kind of fault at a time. `internal/store/modeltest`
mixes them. Its author did not write the store. All findings are model-labelled.

## How it works

The model is a list of arrivals, a set of keys, the saved messages and an application. A seed draws about half of the kinds of
step, so many lives have no damage, and their counts are checked exactly.

The store's chores run on goroutines, as in a node. Under `testing/synctest` each call on the disk first sleeps for a time that is a hash of
the call and the clock. So one goroutine runs at a time, in an order that the seed fixes. 200 seeds gave the same counts on 1, 4 and 16 cores.
The cost is that any change to the store's I/O gives each seed a new life, so a seed is no lasting test of one bug.

## What it found

At first 65 of 1,200 seeds failed, some by the model's own mistakes.

| fault | cause | fix |
| --- | --- | --- |
| The end of history went back at a restart | The last segments had been given up whole, and only their summaries had it | Each file of keys has the next number |
| Held messages vanished from history | A file of such a segment, even an empty one, made a segment with no numbers | It is a stray |
| One bad sector cost a saved message | The second copy went without a look at the first | The first is read just before |
| A restore cost a saved message | A foreign copy went because the ledger had the key | History's copy is read first |
| A message was handed over twice | A replay with no log took a torn write for history | Only an id's latest number counts |
| Given-up logs read as damage | A full disk had no room for the seal that said so | The empty file `spent` |
| An SOS was refused with room to spare | It was written during a sync of others' messages | The end of the sync decides on a retry |
| Six times the limit after a power cut | The reserve was never synced | It is |
| Range sums were wrong | A crash dropped corrections, or a missed key that a later record took away | Both are allowed for |

Nine mutations of the store, such as a missing sync or an ignored list of ids, each failed 1 to 19 of the first 24 seeds.

## What the model first asked for, and no longer does

- Once files are damaged or missing, `given_up` may count twins, and the sums need be right only after recovery.
- A draft, or a torn write in another file, is no copy that the store must find.
- An SOS may be refused within a second of an I/O error, or when the only files to give have no keys on the disk yet.
- The limit may be passed for an SOS or a mark while the disk fails, and by a rewrite of keys after it was lowered.
- A write that a failed sync lost, and that the next start read from the cache, counts as damage.

## What is left

After those fixes, 5 of 9,200 new seeds failed. Two were then fixed: a torn write made a damaged file of own messages count as whole,
and a dead first sector went unnoticed in a replay that followed a segment with no files, so that its messages were handed over again.

- A running copy could cut a list of ids short unnoticed, and a failed sync had its cursors used again. Both [have been mended](store-mending.md).

About one fresh seed in 2,000 still finds something. These came from the next 10,000, and each is mended and has a test:

| seed | what went wrong | cause |
| --- | --- | --- |
| 61161 | The limit was passed by 3%. | Pieces were written beside their file in a folder that had met its limit. |
| 300012 | An SOS was refused. | A deletion counted as failing while it was being tried again. |
| 400586 | An SOS was refused. | One seal's success cleared another's failure. |
| a variant of 129 | Ranks were wrong. | A key was forgotten, and its removal in a later file then counted as less than none. |
| 700154 | A saved message was lost. | After an older copy was unpacked, the only spare that had it was deleted before it was taken back. |
| 1000014 | A lost message counted as held. | Its copy was made from a damaged log, and a failed sync undid the audit. The scrub now counts each copy. |

Four of those tests only run their seed, which a change to the store can lead down another path. Seeds 1300571 and 1400320 [were mended later](losses-and-wrong-answers.md#found-since-and-mended).

## What damage excuses

One bad byte used to excuse the loss of any of others' messages, and nothing checked that a folder with room gave none up. Now a message is spared unless the damage touches it,
or it is in a log's last write, where damage looks like a cut. A spared message must stay in a folder that has always had room, and elsewhere keep its key.
An audit that was made to lose one sound status in eight failed the new check in 2 lives of 150, and passed the old model's 150. Damage to a file of keys in a full folder, and a second fault, still excuse more.

Lives also begin from old folders that had given messages up, of which the model knows only the counts and the keys.

Two of 8,200 fresh lives then failed. In 5600330 a restore brought back a copy that had been away when its segment's keys were made again. History showed its messages and the set lacked them,
so they could be **handed over twice**. Others' now stay hidden until they are fetched, and the node's own are taken back (`TestCopyThatComesBackAfterItsKeysWereMadeAgainRepeatsNothing`).
In 5600687 the model was wrong: it took a look-up in a hung page for a no. It now asks again once the disk answers.

One of the next 6,000, seed 5800663, was handed a message twice too. An unpacked backup had put back an old `senders`, and the only seals that showed it stale were in files of another history.
Once the message's key was forgotten, nothing covered it. Such files now make the store distrust `senders`. Its test only runs that seed.

Two of the next 2,400 failed. In 5900968 an SOS was refused while seals had the last room, and were about to free more. It now waits for them. In 5900095 the model had allowed too little for the head of an upgraded record.

One of the next 2,900 failed. In 6000353 a snapshot was removed, a quota was met at once, and an SOS came before the store had looked at the disk again.
It was refused, since every file still passed for the snapshot's and the reserve was small. A sync that would refuse the owner for a snapshot's sake now first looks at those files
(`TestSOSIsRefusedForASnapshotOnlyWhileThatLasts`). It is waiting for the disk anyway, so no lock is held, and a sync that works looks at nothing.

In 7800437 a start passed its limit by 3%. The failed seals before it were a wrong guess: they had only used up the margin. A power cut had torn a write of 12 KB, which stays in its log,
and the store counted only the log's sound part. So each crash could hide a sync's worth of room until that log went. It now counts the file (`TestWriteThatACrashHasTornCountsAgainstTheLimit`).

One of the next 4,200 failed, as it does at `04b7b438`. In 8602434 a copy of another's SOS had a dead sector, and the folder filled within the minute that writes one off. Its log went, since a copy
that cannot be read must not hold deletions up. The copy is now written again from the log first, if there is room (`TestCopyWithADeadSectorIsWrittenAgainBeforeItsLogGoes`).
To write the sector off at once would have been less code, but would count a passing failure as damage.

One of the next 1,750 failed. In 9700129 a copy of SOS was damaged, and the disk then filled. Its new copy had no room, the log went all the same, and one SOS had to be fetched again.
Other files now go first, for up to five seconds (`TestDamagedCopyIsMendedBeforeItsLogGoesThoughTheDiskIsFull`). If nothing else can go, the log still does, since the owner's SOS may be waiting for that room.

## Blocks, inodes and faults of one file

`TestLivesOnADiskOfBlocksKeepEveryPromise` adds files that are missing for a moment or during a start, a `stat` that fails, a log that takes no writes, a disk with no inodes, a program that takes all that is freed, and the index's claim. The folder must keep to its limit in blocks, but for 32 part-filled ones, its fixed files, its open log, and up to 24 small own files that it really has. That was a flat 80. The disk's own capacity still counts bytes.

Two excuses are narrower in all lives. A shortage no longer excuses the loss of what came after it had ended. And in a folder that has always had room, an unpacking must keep every message of either history that some file still has.

In 31001499 an SOS was refused with "the disk is not answering" while a read hung. A real node waits and tries again, and the model now does too.

One excuse is new: [a running copy can miss a file that is packed to get an inode back](../bugs/no-inodes-refuse-sos.md).

It found [a dead copy on a full disk](../bugs/dead-copy-on-a-full-disk.md), [an abandoned log](../bugs/abandoned-log-shuts-inbox.md), [a dead new log](../bugs/dead-new-log-stops-inbox.md), [a log that came back](../bugs/taken-back-numbers.md) and [one that was cut short](../bugs/cut-log-hides-its-calls.md), and several faults of [packs](../bugs/own-files-fill-the-disk.md).

It does not cover limits over 1 MB.

## A run of 11,586 lives

Of 11,586 fresh lives, 5 failed. Later changes give those seeds other lives, so they were traced in the code of just before 4a331e1f, where all five fail. Four are mended. Each of the five has a test that needs no seed.

| seed | what went wrong | cause |
| --- | --- | --- |
| 50028969 | An order was lost, though its log had it. | [The log went before the room to mend it came](../bugs/log-goes-before-its-room-comes.md). |
| 50028984 | `given_up` was 733, where at most 730 was right. | [Three messages came again as new](../bugs/listed-then-lost-repeats.md). With room they would have been **handed over twice**. |
| 50010774 | An SOS was refused just after the disk got room. | [Files were spared for a snapshot](../bugs/snapshot-keeps-sos-out-at-limit.md). |
| 50101199 | The set summed to 699 keys, and listed 700. | [The corrections missed the open segment](../bugs/sums-wrong-after-replay-in-sync.md). |
| 50027182 | History showed a message at its old place, after it had come again. | **Open.** [A reply's file outlives its id](../bugs/reply-back-at-old-place.md). |

About 1,760 fresh lives have been run since, at 92e5a21d, and one failed. In 62000370, on a disk of blocks, the set summed to 953 keys and listed 952. [A twin had been written twice](../bugs/twin-written-again.md).

## The real restore

`TestLivesWithRealRestoresKeepEveryPromise` writes the folder and a copy out to real folders, and runs the real backup and restore. It does so onto the folder itself, or onto an earlier copy as a spare, often with another limit.
Each side is first opened by itself, to see what it holds. With room, history must then have all of that. Without, it must have every own message, and all from the time that `status` gives. Two sound sides must give no damage.
It excuses only what the guide does: the backup's older messages, in a folder that has given up later calls. A run that has found a restore's sign may refuse earlier cursors.

About 60,000 fresh lives of all kinds, on eight versions of the code, found these.

| seed | what went wrong |
| --- | --- |
| many | [A restore lost what the backup had given up or forgotten](../bugs/restore-drops-given-up.md). |
| 70101416 | [A start deleted the only copy of a saved message](../bugs/start-deletes-only-copy.md). |
| 77002052, 77006367 | [A shorter seal spoilt a synced message](../bugs/shorter-seal-spoils-a-message.md). |
| 78003929 | [A restore spoilt a log with a stale seal](../bugs/restore-writes-stale-seal.md). |
| 77004279 | [A restore counted damage](../bugs/restored-short-log-counts-as-damage.md). |
| 71000648, 73000287 | [Another copy's keys hid a saved message](../bugs/keys-of-a-longer-future.md). |
| 70401400 | [A message of a lost first batch was never handed over](../bugs/lost-first-batch-and-damage.md). |
| 74003442 | [`kept_since` was lost](../bugs/kept-since-lost-in-a-merge.md). |
| 74003868, 74007224 | [A start forgot the keys of a piece](../bugs/full-disk-cost-not-fetched.md). |
| 70401561 | [A start passed its limit](../bugs/pack-at-start-passes-limit.md). |
| 75002557 | [Failed seals used up the inodes](../bugs/failed-seals-leak-inodes.md). |
| 7, upgraded | [A failed sync and a kill shut the inbox](../bugs/half-undone-sync-shuts-inbox.md). |

In about ten more the model was wrong. Once it took a draft for a file of keys. Otherwise it had not learnt which message an arrival had, that it had only known as given up, once that was back or a copy's model knew it.

**A long run,** at `c8c94a2e`, had 13 failures in 19,150 lives. Three were mended at once, and the rest were traced at that commit.

| seed | what went wrong |
| --- | --- |
| 78018380 | [A running copy missed own messages](../bugs/copy-of-a-crowded-folder.md). Partly mended. |
| 78016064 | [A given-up log read as damage](../bugs/no-inode-for-spent.md), and a message was in history twice. |
| 78000213 | [A mended order was given up](../bugs/order-mended-before-the-head.md). |
| 78003895 | [The sums were wrong after unpacking](../bugs/sums-after-unpacking.md). |
| 78009930, 78014780, 78016793 | [A restore counted damage](../bugs/restored-short-log-counts-as-damage.md). |
| 78011952 | [An unpacked log showed a message beside its twin](../bugs/unpacked-log-and-twin.md). |
| 78012590 | `given_up` was one too high. It counted a retry of a listed message whose first key was forgotten, which [nothing can tell from a new one](../bugs/forgotten-twin.md). The model allowed such a twin to be handed over, and now allows it to be counted. |
| 78005674 | The model was wrong. It excuses a lost key once a file of keys is damaged, but kept that for the life's latest damage, and not with each copy. A copy from after such damage was restored after another. |

Four earlier lives were traced later, or could not be. In 77002553 [old own messages had stopped all forgetting](../bugs/own-messages-stop-forgetting.md).
In 70000276, at `49593f41`, a folder of 150 KB was still taking in another history after 157 s. That is the model's own pace: it ignores the time for which the keeper asks to be woken, so each sync waited for the next second. Driven without those waits, the store does it in one go.
In 72000386 an SOS was refused after a start on a full disk, whose unsealed logs were each under a block. Such logs can now go together. In 73000350 a send on a full disk was told for ever to wait for room.
Those two were on versions that were never kept, so **neither can be run again**, and no life since has shown the second.

One excuse is new. In 71004502 an order's damaged file was mended under another name while a copy ran, so the copy had neither, and the order counted as given up there. The guide says that such a copy can lack others' messages. The excuse is for that one arrival.

## Narrower excuses

Reviewers (models) found three excuses too wide.

| excuse | it was | it is |
| --- | --- | --- |
| A log in memory | All of history could be lost, in the folder as well as its copy, and any later receipt refused. | Only that log's messages, in the copy or after a crash. A receipt may be refused only by a start that finds the sign. |
| Followers start over | All of history could be lost, for the rest of a run. | Earlier cursors may be refused, and a given-up message may come again, while the restore's sign or another history's files are there. No loss is excused. |
| A copy unpacked by hand | It could lose the forgotten span. | Gone: [that was a bug](../bugs/unpacking-drops-forgotten-span.md). |

Fresh lives were run on each version while these were mended. Each run was stopped when the next version was ready.

| version | lives | failed |
| --- | --- | --- |
| `3aad1d37`, with the wide excuses | 17,050 | 3 |
| two that were not kept, with the narrow ones | 11,850 | 5 |
| `a6a5de3c` | 5,450 | 1 |
| two more that were not kept | 8,500 | 8 |
| `713f4386` | 11,050 | 7 |
| `05bf66f2`, the last | 8,450 | 1 |

**No version has passed 20,000 fresh lives.**

| seed | what went wrong |
| --- | --- |
| 5006015 | [A running copy missed own messages](../bugs/copy-misses-own-taken-back.md). |
| 5008500 | The sums were wrong after an unpacking. It was [the bug that was then open](../bugs/sums-after-unpacking.md). |
| 6001385 | An SOS was refused. A log was not thought worth lifting, for orders whose files had been written already. |
| 6001740 | [A follower could get a restored message twice](../bugs/restore-repeats-within-a-start.md). |
| 7000585 | [A lost batch was never handed over](../bugs/lost-batch-in-a-log-that-was-away.md). |
| 8004344 | [An SOS was refused](../bugs/one-lifted-log-blocks-the-next.md). |
| 9003104 | [A restore lost the message after a shorter seal](../bugs/tail-after-a-shorter-seal.md). |
| 9002949 | [A restore counted damage](../bugs/empty-own-file-counts-as-missing.md). |
| 9002245, 10000091, 10000439, 10002616 | [Fixes for disowned messages](../bugs/going-back-disowns-a-call.md) moved too many, and history could show one twice. They were mended before they were kept, but for the first. |
| 11000394, 11006249 | A start did not find what had been saved in the reserve, while files were briefly missing. Both are mended: the second fails at `713f4386`, and passes there with `f2229f9f` alone. |
| 11007098 | [Files of senders piled up](../bugs/dead-file-of-senders.md). |
| 11008087, 11008756, 11009578 | **[Open](../bugs/last-lives.md).** |
| 12005571 | [The model was wrong](../bugs/snapshot-loses-parked-file.md): it read a snapshot that it had dropped. |
| 11001075 | A cursor was refused. Its message was written to a log that had just been damaged, and a start took it back from its other file. Nothing was lost. **The model is not mended:** it excuses only what came before the damage. |
| 5011405, 10001939, 10002439 | The model was wrong: it had not learnt which message an unseen arrival had, or that two histories had parted among given-up ones. |
| 6001039, 7006164 | The model was wrong: its narrower rule missed a restart of followers, and a message that one start had given up and the next brought back. |

## Lives after the release

| version | first seeds, plain and on blocks | lives | failed |
| --- | --- | --- | --- |
| `d15e774e` | 61000000, 62000000 | 15,450 | 6 |
| with the reserve's second row | 63000000, 64000000 | 5,500 | 1 |
| with [what the inbox is owed](../bugs/history-follower-misses-what-comes-back.md) | 65000000, 66000000 | 5,650 | 3 |
| with [the returning file](../bugs/reserve-hides-a-returning-file.md) | 67000000, 68000000 | 4,200 | 2 |
| the next | 69000000, 70100000 | 5,600 | 1 |
| with [held replies left in place](../bugs/replies-come-again-at-each-start.md) | 71000000 and 71100000, 72000000 and 72100000 | 6,650 | 5 |

Any new call on the disk gives a seed another life, so a seed shows its fault only on its own version.

| seed | what went wrong |
| --- | --- |
| 62004527 | [A dead sector in the reserve lost an SOS](../bugs/bad-byte-in-the-reserve.md). |
| 66002362 | [A saved SOS did not come back with its file](../bugs/reserve-hides-a-returning-file.md). |
| 68001796 | [A message that was back was handed over twice](../bugs/history-follower-misses-what-comes-back.md). No release had that. |
| 62004344 | [A given-up log came back in part](../bugs/no-room-to-void-a-patch.md). |
| 62004800 | A folder stayed over a lower limit, since its reserve could not be cut below its entries and so was not cut at all. It is now cut as far as those. |
| 62000909 | [Files of senders piled up](../bugs/dead-file-of-senders.md). |
| 63001360 | [A receipt was refused](../bugs/pieces-before-the-head.md). |
| 61001347, 65001534 | **The model is wrong, and not mended.** After an unpacking, a start added a given-up message again and gave it up unseen. The store counts it once, at its later place. The model wants it counted at the first too. The second seed is pinned. |
| 70101248 | [A second start made followers start over](../bugs/replies-come-again-at-each-start.md). |
| 62006314 | **Open.** An SOS was refused on a full disk of 100 KB with no reserve left, among the files of another history. It was not traced, and has no test, since that seed now has another life. |
| 65001584, 67000487 | **Open.** A folder of 100 KB passed its limit, by 6.6 KB and by 9 bytes. In the first that was during a start, after seals had failed. Fifteen direct trials of that stayed under 76 KB. The second was in a burst of own sends. Both lives are pinned, in `known_full_test.go`. |
| 72000288 | **Open.** [An SOS in the reserve was lost](../bugs/reserve-dropped-while-files-away.md). It has a direct test. |
| 72100659 | **Open,** and pinned. A receipt was refused. Starts whose syncs failed had left logs under names that the head lacks, which pass for another history's. |
| 72000816 | **Open,** and pinned. A batch's `given_up` was 456 for 455, after damage and several restores. It was not traced. |
| 72000345 | **Open,** and pinned. A folder of 250 KB was still at 1.5 MB while it took in another history. That looks like the model's own pace, as in 70000276. |
| 72100831 | **The model is wrong, and not mended.** It is pinned. A dead sector took the last copy of an own message on a full disk. The model took the bytes that a cleared reserve had left behind for a second copy. |

Those five are all on blocks, and fail in the same way without that version's fix.

## A review of the latest excuses

Another model than their author read them against the documents. The verdicts are from reading.

| excuse | verdict |
| --- | --- |
| A running copy may lack own messages, in a life that has had no inodes | **More than the documents allowed.** The guide to backups said that such a copy has all of them. It is now listed as [an open bug](../bugs/open), and the guide says so. The excuse is also wider than its cause: it lasts for the rest of the life, and not only while inodes are short. |
| A send is tried again after a hung read | **Fair.** It has the conditions of `Node.patiently`, and the next try is judged in full. It lacks the node's bound of 25 s, and the model does not time a send. |
| The folder may take 80 blocks over its limit | **More than the documents allow.** They give 32 blocks of part-filled ones, and 16 small own files before a pack. The code keeps up to 24 of those. About ten fixed and open files bring that to 66, and nothing explains the rest. Its limits are at most 1 MB, or about 250 blocks, so the check finds only gross growth. It is a new check, and eased none. |
| An SOS may be refused with no inodes, under a snapshot or with fewer than four beyond the files that must stay | This one was not declared. With no inode to free a refusal is forced, but the four are a guess, and no user's document names it. |
| A twin may be handed over again, if a resume listed it and its first key is forgotten | Declared only in its commit. It is the listed bug of [a forgotten twin](../bugs/forgotten-twin.md). |

## Excuses are counted and capped

Most excuses came with a new fault, and nothing said how often each was used. So a store could have refused every SOS after a failed call, or made followers start over at every restore, and passed.

`excuses_test.go` now names 23. Each is counted only where it decides a check, by the lives that need it. The file has their rates in each kind of life, from 13,000 lives whose first seeds are 80000000 to 84000000.
A run fails if it needs one more often than that rate does in one run of 10,000. A fixed count for the usual seeds was not chosen, since any change to the store deals each seed a new life.

| excuse | lives in 1,000, plain | on blocks |
| --- | --- | --- |
| An SOS is refused within a second of a failed call | 194 | 333 |
| An SOS is refused on a full disk with no reserve | 39 | 188 |
| An SOS is refused with no inodes | 0 | 1 |
| A running copy lacks a saved message that was packed for its inode | 0 | 2 |
| A crash or a copy lacks a log that was only in memory | 4 | 16 |
| A twin is handed over, since only a resume had listed it | 0 | 0 |
| A cursor is refused after a restore | 2 | 3 |

**The model no longer asks the store whether followers start over.** It used to look whether the latest cursor had changed, and excuse all if so.
Now a cursor may be refused only if it was given before a restore's files had gone, and those can bring a message again: the folder has been short of room, or one of them is the node's own. Every earlier cursor must then be refused too. And a message may come again only if its cursor is refused.
The same 13,000 lives failed no more often for that. The model does still take from the store which spans it has forgotten, and whether it denies having a message, since it tells its users both.

| a store that was made to | the former model | this one |
| --- | --- | --- |
| make followers start over for any file of another history | passed 200 lives | fails: 36 need an excuse that 11 may |
| never make them start over | failed 1 life of 200 | the same |
| keep no reserve | passed 200 plain lives | passes them too. Deleting files saves most of their SOS. |

The caps find only a large rise at 200 seeds, and hardly any at 24.

### Fresh lives

| version | first seeds | plain | on blocks | real restores | upgraded | failed |
| --- | --- | --- | --- | --- | --- | --- |
| `a5c5da7a` | 80000000 to 84000000 | 1 of 4,000 | 2 of 4,000 | 4 of 2,000 | 0 of 3,000 | 7 of 13,000 |
| with the split, and the first two below mended | 90000000 to 94000000 | 1 of 4,000 | 0 of 4,000 | 0 of 2,000 | 0 of 3,000 | 1 of 13,000 |
| with [the tail of a restored log](../bugs/last-lives.md) | 95000000 | | | 1 of 2,000 | | 1 of 2,000 |

Most of that difference is chance: five of the first seven still fail.

| seed | what went wrong |
| --- | --- |
| 82000908 | [An order was given up after an unpacking](../bugs/unpacked-head-drops-an-order.md). |
| 81002004 | The model was wrong. It did not look in packs for another history's files, so it took a fair restart of followers for a fault. |
| 82001249 | **Open,** and pinned. An SOS was told to wait 1,000 times in 22 s. A quota had filled the disk, and the only log left was the second copy of a file with a dead sector. The store counts that as room to come. |
| 82002129 | **Open,** and pinned. A start had written another node's message off, after reads that failed. A folder with room takes it back. Restored under a limit of 100 KB it did not, and `status` gave no time for that. |
| 82003331 | **Open,** and pinned. After restores, a message was fetched again to a place at which the model had no arrival. History had it once. The model is thought to be wrong. |
| 81002841 | **Open,** and pinned. A folder of 150 KB took one block more than the model allows. The files of keys that stay for a copy count by their bytes. |
| 80003721 | A folder of 100 KB passed its limit by 331 bytes, as in the two lives that are pinned for that. |
| 95003629 | **Open,** and pinned. History showed a message and its later twin. A folder of 100 KB had forgotten the first, and a restore onto a spare brought it back. It fails in the same way at `a5c5da7a`. |
| 90001671 | **Open,** and pinned. A good cursor was refused, and nothing was lost. By its story, a failed sync lost a write that the next start read from the cache, and a later power cut left that log short. All cursors after a short log are refused, and the model excuses only those from before the damage. |

### Seeds with two lives

Four seeds of 300 take one of two courses from run to run: 69 of the plain ones, 54 and 59 on blocks, and 22 upgraded. In two of them, two goroutines' calls on the disk fall on the same nanosecond. The other two were not traced.
A finer clock would deal every pinned seed a new life, so it was left. `TestSeedRepeatsExactly` will fail now and then if a change to the store moves such a seed among its twelve. Those, and the pinned lives, repeated in 12 runs of 12.

## The checks that were eased

- The test of a full folder once wanted 3% of older status, and some of the very oldest. Those were the earlier store's rates, and no promise: today's lot draws one status in 128 at that size. The test now also checks exactly that each message which the lot drew is held. It already checked that all is held from the time that `status` gives, which is the promise behind "the latest 1,000".
- Of the five things that the model no longer asks, two are forced by what the disk tells: a write that a failed sync lost, and an SOS or the limit while writes fail. The other three were not restored. The count of twins in `given_up` is part of [an open bug](../bugs/open).
- The excuse for an upgraded record's longer head only made the model agree with the format: a message whose head is damaged cannot be read.
