# What became of each loss and wrong answer

The README of `b099ad5` listed what could be lost, refused or answered wrongly. [The store](store.md), [calls](calls.md) and [notices](notices.md) were then designed anew.
This is an audit of each row, by a model that had not written those designs. It matched rows to tests and to earlier notes, and did not replay each story.
A row is **gone**, shown to the reader as a **doubt**, **forced** by missing information or a finite disk, or **open**.

## Lost, or handed over twice

| row | now | evidence |
| --- | --- | --- |
| A running copy lacks own messages | gone | `TestCopyOfARunningFullNodeHasAllThatItHadSaved` |
| A clone costs others' messages | gone on XFS and btrfs. On APFS and ZFS the node [cannot see a clone](room.md) | `TestCloneOfAFolderThatTakesMostOfItsDiskLeavesItsHistory`. The default limit leaves room for one anywhere. |
| An old backup over a full folder lacks messages | gone | `TestAnOldFolderAndANewOneMayBeUnpackedOverEachOther` |
| Reads that fail for long count as damage | forced: a dead sector answers alike | `TestKnownBugReadsThatFailDuringAStartAreDamage` |
| Own messages in failing sectors go | gone | `TestSavedMessageOutlivesAnyFaultOfOneFile` |
| A retry is handed over again once its id is forgotten | forced: the disk is finite | 2 GB forgets no id in 72 hours of peak. |

## Hangs and refusals on disks

| row | now | evidence |
| --- | --- | --- |
| A rebuild, a hung index or a new key holds the node up | gone | `TestHungLedgerOrOpenHoldsNoCallUpAndRepeatsNothing`, `TestNewKeyOnAHungDiskHoldsNoCallUp`, `TestHungCloseOrStatfsHoldsNoCallUp`, `TestListThatHangsHoldsNoNodeUp` |
| Sound messages wait beside a hung sector | gone | `TestSoundMessagesNearAHungSectorAreRead` |
| Slow reads drop links, and hung ones stop thinning | gone | `TestHungOrSlowReadsOfMessagesHoldNoCallUp`, `TestHungMergeStopsNoDeletion` |
| Snapshots fill the disk, and an SOS is refused | forced once the reserve is spent: deleting a shared file frees nothing | `TestSnapshotsThatFillTheDiskKeepNoSOSOut` |
| Another program fills the disk | gone | `TestDiskThatAnotherProgramFillsKeepsNoSOSOut` |
| Over the limit after a restore | forced between an unpacking by hand and the start that thins it | `TestBackupUnpackedOverAnyFolderIsWholeAndKeepsWhatThatSaved` |

## Wrong answers

| row | now | evidence |
| --- | --- | --- |
| A Cancel that is read amid its order ends all of it | gone | `TestNoticesAreThoseOfAPlainModelHoweverAlertsAreRead` |
| A Cancel in other words, a misdated all-clear, a missed alert, a translation | doubt: both texts stand, and the desk is asked | `TestAnOrderInDoubtStandsWithTheOtherWordsBesideIt` |
| An earlier release mixes two editions | forced: that is its own code | |
| A restored phone moves its call back, or reaches no crew | gone | `TestWordsFromARestoredPhoneDoNotMoveItsCallBack`, `TestAnUpdateFromAPhoneThatHasLostItsCancelOpensTheCallAgain` |
| An update makes a new call | gone | `TestAnUpdateOfAStrangersCallIsRefused`, `TestAWipedPhoneMakesOneNewCallHoweverOftenItStarts` |
| The feed misses changes, or says `missed` needlessly | gone | `TestAFollowerOfASearchHearsOfEveryChangeThoughTheWordsWereReplaced`, `TestMissedMeansOnlyARealLoss` |
| Further parts of a notice raise no alert | gone | `TestPartOfANoticeThatStillLacksAnotherIsAnAlert` |
| A former desk's cancel does nothing | gone | `TestFormerDeskCancelsACallThatItsNodeHasLost` |
| CAP misdates a call with no first message | doubt: the alert says so | `TestAStandInWhoseUpdatesDoNotDateItsCallSaysSo` |
| A full desk cannot close a call | doubt: crews are told why it is open | `TestKnownBugADeskThatHasGivenUpTheLatestUpdateLeavesTheCallOpenElsewhere` |
| Scripts under fast clocks or retries | gone | `TestNoFastScriptsClaimCountsAfterAClose`, `TestARetryFromARestoredDiskOrdersAScriptsWordsAlikeEverywhere` |
| A folder that was off ends its copy's call | [gone](../bugs/off-copy-ends-call.md), though not run on Windows | `TestOriginalThatWasOffAnswersItsCopyAsAHelper`, `TestSnapshotOfHardLinksPassesForNoRestore` |
| An old cursor misses a restore | forced: released programs compare those very numbers | `TestKnownBugACursorIntoAnEarlierReleasesHistoryIsNotChecked` |
| `given_up` is wrong, or untold | gone. Forced once ids are forgotten, or a folder that has been half full loses both a segment's log and its keys | `TestDamageHidesNoCountOfWhatWasGivenUp`, `TestFollowerIsToldOfMessagesThatWereGivenUpAtTheEndOfHistory`, `TestResumeCountsAsGivenUpOnlyWhatTheApplicationLacks` |
| `sos_kept_since` ignores clocks far ahead | by definition: they count by their arrival | `TestAMessageFromAClockFarAheadCountsByItsArrival` |
| A full relay once said `catching_up` for minutes | its code is gone | [The pipe](pipe.md) replaced it. |

## Found since, and mended

| fault | cause and fix | test |
| --- | --- | --- |
| A backup that filled the disk kept an SOS out | Foreign files could go only after their messages were written again. They now make way. | `TestBackupThatFillsTheDiskKeepsNoSOSOut` |
| A start passed a tiny limit | It sealed every segment before it could delete a log. I first blamed its merges, and without those the peak rose from 104 to 109 KB. | `TestStartAfterFailedSealsKeepsToATinyLimit` |
| An upgraded segment counted damage as given up | A replay took every missing number for that. | `TestDamageToAnUpgradedSegmentIsNotGivenUpThoughItsKeysAreLost` |
| It counted what was given up as damage | A power cut undid the first of two deletions. | `TestUpgradedSOSAreNotDeletedBeforeTheirLog` |
| It still did at its ends, once the folder had been half full | Nothing said where it began and ended. The head now does. | `TestDamageToAnUpgradedSegmentIsNotGivenUpInAFolderThatHasBeenHalfFull` |
| Any segment that was missing whole, with its keys, counted as given up | A folder that has always had room now counts nothing so. | `TestSegmentThatIsMissingWholeIsNotGivenUp` |
| An SOS failed with a sync that had begun without it | It got no try of its own. | `TestSOSIsTriedAgainIfItFailsWithASyncThatBeganWithoutIt` |
| A slow clock overstated a wait | A station's next live word shows its error. Other callers give none, so each late call's wait is also marked as a doubt. | `TestACallFromASlowClockDoesNotJumpTheQueue` |
| "Current" behind a forgetful relay of the other release | Now a doubt, in both directions. | Retired with [version 3](link-version-3.md) |

The model found the fourth in 3 of 8,000 lives that begin from an earlier release's folder, and the seventh in 1 of 8,000 others.

Without its log and its keys, nothing says whether the numbers around damage to a segment had been SOS, or status that was given up. They count as given up,
which tells the application too much and never too little (`TestKnownBugDamageCountsAsGivenUpOnceItsLogAndItsKeysAreGone`).

For the last, real nodes were a boat with 20,121 messages, a relay of 200 KB and a desk, with one of those two at `b099ad5`. The desk got under 7,900, before and after, and now says `catching_up`.
The flag `Doubtful` was not used: it passes between nodes that are not current, and would outlast the upgrade. Tours would bring the messages, but are a second search only for old programs.

## Days of peak

One run each of `bench/days -cold DIR`, on the virtual disk of a busy 32-core machine. The cold minute drops the folder's cache ten times a second.

| | 2 GB, hour 6 | hour 24 | hour 72 | no limit, hour 12 (6.5 GB) |
| --- | --- | --- | --- | --- |
| every SOS of the last | all | 11.7 h | 6.6 h | all |
| keys forgotten | none | none | none | none |
| CPU a message, with real syncs | 33 µs | 42 µs | 54 µs (61 at worst) | 46 µs (30 to 37 before) |
| heap | 3.3 MB | 5.4 MB | 9.8 MB | 4.1 MB |
| CPU a message, cold | | | 924 µs | 556 µs |
| a start, cold | | | 0.29 s | 0.22 s |

On tmpfs, hours 6, 24 and 48 took 16, 24 and 29 µs.

## The export and the first build

200,000 calls, two runs each in turn, at a load of 30 to 60.

| | `b099ad5` | `7c5e9c0` | now |
| --- | --- | --- | --- |
| first list | 4.6, 4.7 s | 8.0, 8.3 s | 3.8, 3.9 s |
| its CPU | 4.7 s | 9.0 s | 9.2 s |
| export | 3.8, 4.4 s | 11.5, 11.8 s | 7.2, 7.4 s |
| its CPU in the node | 1.9 s | 9.3 s | 5.7 s |

The build gained only by threads. The export is still slower than it was, and writes 245 MB for 111 MB.
From an upgraded folder it took 21.7 s, half of it in bisecting old cursors. Finding those by proportion, threads and reading history in stretches gave 9.9 s together, and were not timed apart.
Larger pages that are decoded in parallel gave 6.1 s. The node and the command still take turns: asking for the next page during the decoding was not built.

## Lines

Without tests and their helpers. The aim was a third fewer, and it was missed.

| | `b099ad5` | now |
| --- | --- | --- |
| the store, with `vfs` and the key | 10,980 | 9,259 |
| retention | 653 | 640 |
| forgetful relays and errands, or the pipe and recalls, with their records | 1,765 | 1,618 |
| **like for like** | **13,398** | **11,517 (14% fewer)** |
| `backup` and `restore`, which are new | | 612 |
| migration: `released` and `upgrade` | within the store's | 2,951 |
| all | 13,398 | 15,080 |

Since then, carrying a call's later words has added 415 lines. A reading of all of the store for dead and repeated code took out about 110, and the mending above added 60,
so like for like it is 11,881 (11% fewer). What went was a file that could be opened to write on a read-only disk, a second way to write drafts, the unsharing of a file, and a replay's guesses at bounds.
`duplicates` finds only imports. A third fewer is 8,932, and would take dropping a promise, such as copies by `cp`, unpacked backups or hung reads.

`capxml` has 1,398 lines, and had 2,822.
