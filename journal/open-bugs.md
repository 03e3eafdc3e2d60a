# Open bugs

A **fixed** bug has a file in [bugs/](bugs), which names its test or says that it has none, or is in one of the last two tables.
The **open** ones are below, in the order of [the README's list](../README.md#known-issues). Each test there sets its bug off and ends in `knownbug.Shows`, so it fails once the bug is gone.
The testers were models, and so were the authors.

## Open

### Lost or repeated data, and an SOS kept out

| bug | test | notes, and what is left to try |
| --- | --- | --- |
| Off Linux, or with no `fallocate`, a lifted quota can keep the limit low for a minute | no test off Linux | [Notes](bugs/lifted-quota.md). |
| On APFS or ZFS, a clone of a folder that takes most of its disk makes the node give up others' messages | no test | [Only Linux is asked for clones](design/room.md#what-is-forced). macOS may tell, and ZFS may not. |
| Where a file cannot have holes, as off Linux or on FAT, [a log of format 1 that fills its disk](design/upgrade.md#a-long-log-that-can-only-be-cut) loses about three times as much status after its upgrade, and not the oldest first. Every SOS and the newest messages stayed | `TestKnownBugLongLogThatCanOnlyBeCutGivesUpStatusOutOfTurn` | Strict order lost SOS and refused sends. |
| Reads of one file that fail for over 5 s during a start, or of any for over a minute, count as damage, and a follower later gets those messages again | `TestKnownBugReadsThatFailDuringAStartAreDamage` | [Notes](bugs/long-read-error.md). A minute for a start's log kept an SOS out. A start that saves SOS before it has read its log would mend this, and the dead sector below. |
| On APFS or ZFS, or just after a snapshot on XFS or btrfs, a program that keeps filling the disk can keep an SOS out | `TestKnownBugRivalKeepsSOSOutWhereEveryWriteNeedsRoom` | [Notes](bugs/busy-filler-on-xfs.md#what-is-left). No write goes in place there. macOS has a call that sets room aside. |
| An SOS can take over 5 s to save on a starved CPU, or at a shelter with over 8,192 connections that are not waiting for news. A dead sector in a full node's older `keys.*` can hold one start for a minute | `TestKnownBugSaveWaitsForTwoSlowSyncs`, `TestKnownBugDeadSectorInAFullFoldersKeysHoldsItsStart`, `TestKnownBugAnSOSWaitsBehindTheHandshakesOfACrowdPastTheCap` | A save syncs two files: it was late in 3 drills of 3 at ten times more work than cores, and `b099ad5` was not. [Connections](bugs/open-pages-hold-up-sos.md), [the start](bugs/dead-sector-holds-start.md). |
| `given_up` can count damaged SOS too, if a full node has also lost its `keys.*` | `TestKnownBugDamageCountsAsGivenUpOnceItsLogAndItsKeysAreGone` | [Notes, and one failed attempt](bugs/given-up-without-doubt.md). Keep each segment's counts in a second file. |
| If a node with no reserve left stops just after an SOS has taken the last room on a full disk, its inbox can be shut until a resume | `TestKnownBugStopWhileALogIsInMemoryShutsTheInbox` | [Notes](bugs/stop-while-log-in-memory.md). With any reserve to speak of, the keys are now written first. |
| While a disk has no inodes, `cp` of a running node can miss its own messages, if it takes over a minute or the node needs new files meanwhile | `TestKnownBugCopyMissesOwnMessagesWhoseInodesAreNeeded`; the store's model excuses it | [Notes](bugs/copy-misses-packed-files.md). One file of own messages for many segments would need no new inode. |
| `cp` of a running node whose own messages crowd its limit can miss some of them, if it takes over a minute or the node needs room meanwhile | `TestKnownBugCopyMissesOwnMessagesWhosePackedFilesAreInTheWay` | [Notes](bugs/copy-of-a-crowded-folder.md). The same file of own messages for many segments would mend it. |
| A disk with no inodes refuses an SOS while only logs with no keys could go. Several faults at once on a full disk can refuse one too, or hold it up | `TestKnownBugLogWithNoKeysKeepsAnSOSOutOfADiskWithNoInodes`, `TestKnownBugSOSWaitsForALogThatADeadSectorKeeps`; no test for the rest | [Traced in part, and no fix tried](bugs/last-lives.md). [The second](design/store-model.md#fresh-lives) is a pinned life. |
| While no `sent` file can be read, they take a tiny folder past its limit in blocks, for five seconds | `TestKnownBugFilesOfSendersPileUpWhileNoneCanBeRead` | [Fixed for one dead file](bugs/dead-file-of-senders.md). |
| A folder of 100 KB can pass its limit for a moment, by up to 7 KB: at a start after its seals have failed, or in a burst of own sends | `TestKnownBugTinyFolderPassesItsLimitAtAStartAfterFailedSeals`, `TestKnownBugTinyFolderPassesItsLimitInABurstOfOwnSends`, and in blocks `TestKnownBugTinyFolderTakesOneBlockTooMany` | [Pinned lives of the model](design/store-model.md#lives-after-the-release), which direct trials did not match. Not traced. |
| A small folder can stay far over its limit for minutes while it takes in a large history that was unpacked over it | `TestKnownBugSmallFolderStaysOverItsLimitWhileItTakesInALargeHistory` | [A pinned life](design/store-model.md#lives-after-the-release). It may be only the model's pace. |
| After restores onto a full folder, `given_up` can be off by one or two | `TestKnownBugBatchCountsOneTooManyAsGivenUpAfterRestoresAndDamage`, `TestKnownBugModelAndStoreDisagreeOnAMessageGivenUpTwice` | [Pinned lives](design/store-model.md#lives-after-the-release). In the second the model is thought to be wrong. |
| After damage, a restore onto a small folder can leave out a message of another node that had been written off, while `status` says that it has all | `TestKnownBugRestoreOntoASmallFolderLeavesOutAMessageThatWasWrittenOff` | [A pinned life](design/store-model.md#fresh-lives). |
| A restore into a folder that has forgotten ids can show a message beside a later retry of it | `TestKnownBugRestoreShowsAForgottenMessageBesideItsTwin` | [A pinned life](design/store-model.md#fresh-lives). |
| After several restores, a message that a full disk had cost comes back at a place that the store's model takes for empty | `TestKnownBugModelAndStoreDisagreeOnThePlaceOfAMessageThatIsBack` | [A pinned life](design/store-model.md#fresh-lives). The model is thought to be wrong, and no harm is known. |
| After several starts on a disk whose syncs fail, the inbox can refuse a good receipt, and history a good cursor | `TestKnownBugReceiptIsRefusedAfterStartsWhoseSyncsFail`, `TestKnownBugCursorIsRefusedAfterAFailedSyncAKillAndAPowerCut` | [Pinned lives](design/store-model.md#lives-after-the-release). |
| A dead sector loses an own message once a full node has given up its other copies. The store's model wrongly takes a cleared reserve for one | `TestKnownBugModelTakesAClearedReserveForASecondCopy` | [A pinned life](design/store-model.md#lives-after-the-release). Have the model read the reserve as a start does. |
| What a full disk has cost is fetched again, but a follower of history that was told `given_up` does not get it. Nor does the inbox after a restart | `TestKnownBugFollowerOfHistoryMissesWhatIsFetchedAgain` | [Fixed for the inbox within one run](bugs/history-follower-misses-what-comes-back.md). A cursor would have to say what its reader was told. |
| A full node keeps less status than `b099ad5` did | `TestKnownBugFullFolderKeepsLessStatusThanAnEarlierRelease` | [It gives that room to SOS](design/eased-tests.md#left-to-try). |
| A node that dies between a call and its sealed part leaves the call without it, unless the request is repeated. A receipt speaks only of the open part | `TestKnownBugACallReachesTheDeskWithoutItsSealedPart` | [The part names the call by its id, so it goes second](design/sealed.md#what-building-it-changed). In six kills among four senders, 10 of 24 unanswered calls were left so, and each repeat mended its own. None of the 33 that were answered lost anything. The node could save both in one write. |

### Wrong answers about calls and orders

| bug | test | notes, and what is left to try |
| --- | --- | --- |
| A full phone gives up open calls that came far apart, though they would take little of its room. After three days, a newcomer to a village of such phones lacked 24 of 436 | `TestKnownBugFullPhoneGivesUpOpenCallsThatCameFarApart` | [Each segment's open calls take a block](bugs/village.md#open-calls-are-lost). Merge the pieces of different segments. |
| A newcomer that fills up from several phones' histories shows some ended calls as open: 94 of 23,438 in that village | `TestKnownBugNewcomerThatFillsUpFromSeveralHoldersShowsEndedCalls` | [It fetches calls older than ends that it has passed over or given up](bugs/village.md#ended-calls-show-as-open). One fix was tried, and failed. |
| A duplicate that was closed with its row can open again, for an earlier release's update | `TestKnownBugAnEarlierReleasesUpdateAfterACloseReopensTheWholeRow` | [It came with the desk's own acts](design/follow-ups.md), and errs towards an open call. Such an update does not say whether it followed the close. |
| A call from before its node was wiped, and the one that continues it, are two rows | `TestKnownBugACallFromBeforeAWipeAndTheOneThatContinuesItAreTwoRows` | [A stranger could send the same bytes](bugs/lost-call-continued-makes-two.md). |
| [A call can still outlast its end on a full node](design/words-with-their-calls.md#what-is-left), and is then `open` and `partial`: if callers' and desks' own words fill their share of the room, the call comes after its end has gone, [as after a small rise of the limit](bugs/raised-limit-opens-ended-calls.md), or far from it, the room for replies to the node's own calls is full, or the disk fails | `TestKnownBugEndsGoBeforeTheirCallsOnceWordsFillTheirShare`, `TestKnownBugACallThatComesAfterItsEndHasGoneIsOpen` | A caller's and a trusted desk's words go before others'. A stranger can still make calls, and flood them. More room for words cost SOS. |
| [A desk that lacks a caller's latest update](bugs/closes-left-open.md), or words that it has no room to repeat, cannot close her call elsewhere. Crews are shown that doubt. It may never have fetched it, or have thinned it first as status or for a slow clock | `TestKnownBugADeskThatHasGivenUpTheLatestUpdateLeavesTheCallOpenElsewhere` | One attempt closed calls over unseen pleas. Fetch a call's words by its id. |
| A node that has lost the first try gives a retried act another id. If its station's name has changed too, a retried call or check-in becomes a second one. So does a guest's call that was first tried at an earlier release, [for its lock](bugs/cancel-after-wipe-untold.md) | `TestKnownBugAnActGetsAnotherIDAtANodeThatLostItsFirstTry`, `TestKnownBugARetryIsASecondCallAtANodeThatLostBothItAndItsName` | [Notes](bugs/retry-after-station-set.md). |
| Setting a slow desk's clock while its node is stopped ends its orders if the machine also boots again, or is not Linux, unless it hears the same other nodes before and after | `TestKnownBugSettingAStoppedDesksClockEndsItsOrder` | [Fixed otherwise](bugs/setting-desks-clock-ends-order.md). After a reboot nothing tells this from a day's stop. |
| A node that has heard no right clock since its start can take a pause for a set clock, or the reverse, so that orders and waits are off by the jump | `TestKnownBugAPauseWithNoWitnessIsTakenForASetClock`, `TestKnownBugASetClockWhoseWitnessesWereAsSlowIsTakenForAPause` | [Notes](bugs/step-with-no-good-witness.md). The first is the price of keeping a lone slow desk's orders. The second lasts until a witness is heard that is still slow. |
| An order from a desk with a slow clock is not in force at a node that gets it late and is cut off from that desk. The node says that it may still stand, and sounds no alert | `TestKnownBugASlowDesksOrderIsNotInForceAfterACatchUp` | [Fixed where the desk is in reach](bugs/slow-desk-order-arrives-expired.md), within 3 minutes. Only a relay could say more, and no node trusts its word. |
| A call that comes in a catch-up from a slow clock overstates its wait, which is marked, while its node is cut off from the desk, or is no station, hears no desk that it trusts, and has restarted since or hears mostly slow clocks | `TestKnownBugLateCallFromASlowClockOverstatesItsWait` | [Fixed where the two hear each other](bugs/slow-clock-overstates-wait.md). Only a relay's unsigned word could say more. |
| `missing` can be too low during a catch-up | `TestKnownBugASearchUnderratesADifferenceBelowASharedStretch` | [Notes](bugs/missing-when-groups-meet.md). [Samples were undone](bugs/samples-fetch-oldest-first.md). Sample without fetching. |
| [Behind a slow relay in a burst](design/tests-of-luck.md#what-the-draws-found), a phone says for a moment that it is current while it lacks thousands of SOS: on about 1 draw of 30 | `TestKnownBugPhoneBehindASlowRelayIsCurrentForAMoment` | Not traced. |

### Messages that may never arrive

| bug | test | notes, and what is left to try |
| --- | --- | --- |
| [An honest SOS is late under spam](bugs/sos-under-spam.md) on a slow radio: in 1 draw of 280. An earlier build was late in 5 of 9 with spam of one byte | `TestKnownBugHonestSOSCanBeLateUnderALongFloodOfSpam` | |
| In a mesh of over 250 nodes on a slow radio, [an honest SOS may not arrive until spam ends](bugs/sos-under-spam.md) | `TestKnownBugSpamBuriesHonestSOSInALargeMeshOnASlowRadio` | To take any lasting flood for spam cured it, and made honest SOS late. |
| [A full relay that has missed more than it can keep](design/last-check.md#a-full-relay-can-keep-older-status-than-it-declines) can keep one neighbour's older status, and never fetch another's newer. It passes both on. `b099ad5` does it too | `TestKnownBugFullRelayKeepsOlderStatusThanItDeclines` | It broke `reach` in the long outside check on seed 2101. [One fix](bugs/older-status-before-newer.md) lost SOS from brief visitors, and so did a second: in 9 worlds of 71, against 4. |
| [A small node behind a relay that is catching up](bugs/pushed-history-keeps-oldest.md) stores the whole history, the oldest last, and so can keep older messages in the place of newer, SOS too | `TestKnownBugFullNodeKeepsTheOldestOfAHistoryThatIsPushedToIt` | Only to carry the older status left a desk behind two full relays short in 17 worlds of 100, against 10. |
| A node that has forgotten a span of time misses notices from a clock that was set back into it, and any message if that sender has lately heard nobody else and has no link to a right clock | `TestKnownBugClockThatIsSetBackIsNotCaughtUpOn` | [Such a sender](bugs/clock-set-back-unheard.md) cannot tell that its clock was right before. |
| If a node and most that it has heard had fast clocks, its messages are still dated ahead after its clock is put right. So they are while most of its neighbours' clocks are fast. A late call then understates its wait. `8177236a` dated them rightly | `TestKnownBugFastClockThatIsPutRightKeepsItsDatesAmongOtherFastOnes` | [A fix was undone](bugs/fast-clocks-stay-fast.md), since it hid an SOS from clocks that had been set back together. A second message could carry the clock's date. |
| [No link](bugs/no-link-across-subnets.md) with IPv6 off across subnets, where one is not Linux, or has `rp_filter` on and no route to the other | a case of `TestBrokenNetworks` | Raw sockets, which need root. |
| With IPv6 off and strict `rp_filter`, or off Linux, no link [on a second segment with the same subnet](bugs/no-link-same-subnet-twice.md) | a case of `TestBrokenNetworks` | Raw sockets, which need root. |

### Late messages

| bug | test | notes, and what is left to try |
| --- | --- | --- |
| Where a crowd is under a sixteenth of the mesh, or under 32 nodes, status that is saved where the air is quiet can choke it, and come minutes late | `TestKnownBugWordOfAFarCrowdHoldsNoStatusAmongTenThousand`, `TestKnownBugWordOfASmallCrowdHoldsNoStatusThoughTheNodeHasFeltADelay` | [Fixed for larger crowds](bugs/far-crowd.md). Among mixed radios over a hundredth of the phones take their air for shared, so a count cannot tell a smaller one. The second came with [one admission](design/one-admission.md): before it, a node believed any crowd once its own messages came late. |
| [A full hub with one link](bugs/full-hub-with-one-link.md) passes a long history on slowly: 6,000 messages took 80 s to reach six desks | `TestKnownBugFerryPassesALongHistoryOnLate` | Each load of 1,536 waits for a round of turns. Larger loads would make [live SOS late again](bugs/ferry-makes-live-sos-late.md). |
| [Hubs in series](bugs/hubs-in-series.md) are late on 9 seeds of 100 | `TestKnownBugHubsInSeriesAreLate` | A link between hubs that is worth less cured that, and made `rooftops` and `aachen` worse. |
| [`aachen`](bugs/hubs-in-series.md) breaks reach | `TestKnownBugAachensWorstHubsAreLate` | Turns in order cannot keep it there. |
| [A hub with more dependants than slots](bugs/hub-on-long-path.md) is late at round trips of 2 s and more | `TestKnownBugHubOnALongPathIsLate` | Other lengths of turn did not help. A shorter dial needs a new handshake. |
| [Twelve desks at a forgetful hub](bugs/desk-behind-forgetful-hub.md) can take over a minute to get several boats' older SOS. They say `catching_up` meanwhile | `TestKnownBugManyDesksBehindAForgetfulHubAreLate` | At a busy hub with three links, [one desk waited 13 minutes](design/tests-of-luck.md#what-the-draws-found), on 1 draw of about 100. No test sets that off. |
| [`town-air-full`](design/stragglers.md) missed a bound in 2 runs of 3 before credit. A link's patience has no bound, ages run 4 to 6 s short, and about 20 phones of 4,000 measure their radio far too low | no test | With credit, seeds 301 to 303 broke no promise. |
| A sudden overload of shared air that has never been full can break reach, and a town at a steady 75 a second refuses up to an eighth of its status | no test | 800 a second on 12 channels broke promises when it lasted 60 s, before [one admission](design/one-admission.md). For 30 s it broke none, before or after. |
| A sudden overload by many origins on radios of under 0.1 Mbit/s can make status some seconds late | `TestKnownBugSuddenOverloadOfVerySlowRadiosIsLate` | [It came with one admission](design/one-admission.md#what-stands-in-the-way): about half the draws of one world, against none of 16. |
| [After ten minutes away on phones' Bluetooth](design/return.md#pockets), phones whose only way in is a boat get history late. One valley in seven has such phones, and four of five of those break reach | `TestKnownBugReturnOnPhoneBluetoothIsLate` | Pacing the boat gained them 5 s and cost it 8 s. Link them in a chain, and give the boat fewer links. Two of seeds 501 to 520 broke reach. |
| [Full Bluetooth between phones](design/shared-air.md) sometimes breaks reach | `TestKnownBugFullPhoneBluetoothBreaksReach` | SOS alone nearly fill it, and are late in about 1 draw of 100. **[With one admission](design/one-admission.md#where-it-stands) `phone-surge`'s status was late on 3 seeds of 20,** and on none before. |
| With a sixth more messages, `bluetooth-boats` [heals late](bugs/late-worlds.md) | `TestKnownBugBluetoothBoatsHealLate` | |
| [A few overloaded random worlds](design/plentiful-air.md#late-random-worlds) are late: 3 of 585, against 1 at `1340687`. Run to its end, `unequal` 7140 breaks reach 23,095 times. All arrive | `TestKnownBugOverloadedWorldsOfUnequalRadiosAreLate` | Pieces admit their fill and then merge. One slow phone's case is not traced. |
| In overloaded world 9300013, of hubs, messages are late, SOS among them. Some take over a minute. All arrive | `TestKnownBugOverloadedHubsHoldStatusUp`, `TestKnownBugOverloadedHubsMissTheDeadlineOfNeverLost` | Not traced. **It has got worse since `a5c5da7a`:** of 12 draws, 11 break reach, up to 2,017 times, and 2 the deadline of `never_lost`. Then 5 did, up to 382 times, and none. |
| [Plain worlds 122753 and 700044](bugs/late-worlds.md) are late, by bursts that nearly fill the deadline. So are 8100238 and some hard worlds, by up to 100 s | `TestKnownBugAFewPlainWorldsAreLate` | No one mechanism is the cause. |
| [Worlds `overload` 7280 and `unequal` 7245](design/plentiful-air.md) are late on some of their draws. A phone with under four links can miss the 30 s, as in [five plain worlds](bugs/late-worlds.md#five-worlds-of-two-links) | `TestKnownBugSomeHardWorldsAreLateOnMostDraws`, `TestKnownBugPhonesWithUnderFourLinksAreLate` | |
| [Gateways](design/gateway.md) can take over ten minutes with a call: often with small packets or a low duty, and sometimes among many hidden senders | `TestKnownBugSmallPacketsLeaveCallsOfAFloodBehind` | Hidden senders collide. |
| On a machine that is far short of CPU, [a slow line](design/thin-lines.md#where-it-stands) can have status refused that it has room for, for minutes | None. Real nodes showed it in 2 runs, and 5 more at 100 kbit/s did not | Not traced. A survey that a stall has spoilt probably stands until the next, 1 to 16 minutes later. One that halves the rate could be repeated at once. |
| A very slow phone lags while status is saved. [On one draw in eight](design/tests-of-luck.md#what-the-draws-found) everybody's status is refused instead | `TestKnownBugHopelesslySlowPhoneLacksStatusThatIsSaved`, `TestKnownBugHopelesslySlowPhoneCanHaveOthersStatusRefused` | To hold status for it would let one phone stop a county. |
| [A link behind somebody's upload](bugs/grown-round-trip-starves-link.md) can stay starved if a radio is taken for slow: status was late in 1 run of 5 | `TestKnownBugRadioThatIsTakenForSlowStaysStarvedBehindAQueue` | One cause is fixed. Time the radio apart from the queue. Not built. |
| [A round trip that jumps to 2.5 s](bugs/new-link-on-long-path-drops.md) drops the link, and a burst of status behind the new dial was a second late in 2 runs of 8 | `TestKnownBugPathThatSuddenlyGrowsLongLosesItsLink` | The new link now stays, and SOS are on time. To wait out such a jump would slow the mending of every real break. |
| On a shared channel of 400 kbit/s, [an SOS beside a catch-up](bugs/slow-air-taken-for-jitter.md) takes just over 30 s in a third of runs, and in a quarter at `8177236a` | `TestKnownBugWavesOfAnIdleMeshOnVerySlowAirPassForJitter`, for a likely cause | One attempt gained nothing. |
| [Jitter](bugs/jitter-stalls-catch-up.md) that is slight, or begins while the mesh is busy, is taken for full air | `TestKnownBugJitterThatBeginsInABusyMeshHasAPrice` | One attempt passed that test, and gained little on real nodes. |
| [A neighbourhood of throttled relays](design/full-size-gathering.md) makes status late there and beyond it, and has some refused everywhere. Two such machines of 256 broke Reach, and 13% of status was refused. With under a third of the CPU that it would use, SOS are 20 s late too | `TestKnownBugNeighbourhoodOfThrottledRelaysMakesStatusLateAndRefused` | The simulator needs phones that SOS nearly fill, so it may not show the same cause. [Such relays](design/busy-machines.md) cannot check 200 a second, and an SOS cannot pass status in the inbox. |
| [A phone with under about 1% of a core](design/slow-phones.md) lacks status for a minute or more at the peak | `TestKnownBugPhoneThatCannotKeepUpLacksStatusForAMinute` | It cannot check 200 a second, and the mesh does not wait for it, as for a very slow radio. |
| [A throttled phone](design/slow-phones.md) that is the only way, and that SOS alone nearly fill, makes a surge's first status late for all beyond it. At 0.6% of a core, SOS take 3 to 5 s at p99, and took 25 s in one run of six | `TestKnownBugSurgeIsLateBehindAThrottledPhoneThatSOSNearlyFill` | It learns its rate only from a queue, and by then seconds of the surge are saved. The SOS have no test, since the simulator has no seals or collections. |
| [On a starved machine](bugs/starved-catch-up-is-late.md), a backlog crosses two forgetful relays late, and the outside check then fails | no test | It takes 10 to 19 CPU-seconds, so about a quarter of a core. Why slow syncs make the relays late is not known. |
| [Slow syncs](bugs/starved-catch-up-is-late.md) broke reach with CPU to spare, at `b099ad5` | no test | The cause is not known. A simulated chain of two forgetful relays, with syncs of 100 and 400 ms, was level in 6 s. |
| [A lone holder](bugs/desk-asks-only-32-full-phones.md) among many hundreds of full phones is found only after minutes | `TestKnownBugLoneHolderAmongHundredsOfFullPhonesIsFoundLate` | It took 124 s among 900. |
| [Laptops that no UDP reaches](bugs/deaf-laptops-wait-for-turns.md) can wait over a minute for their first turn at a full node | `TestKnownBugLaptopsThatHearNoBeaconsWaitLongForTurns` | Fixed for later turns, and where only port 4746 is shut. Before its first link, such a laptop is like one that is alone. |
| Where laptops are firewalled and [one opens its firewall](bugs/opened-firewall-waits.md), an SOS waits until one of them tries it: 5 and 36 s in two runs of thirty. Since that fix, a lone one beside a desk took 93 s in one run of 14 | `TestKnownBugLaptopThatOpensItsFirewallWaitsForItsTurn` | The first call is by chance. |
| [Two nodes that share a weak network and a good one](bugs/stays-on-weak-path.md) stay on the weak one | `TestKnownBugDialStaysOnTheWeakerOfTwoPaths` | One attempt missed a cable that was put back, and trusted forged beacons. |
| While a small mesh tells of a delay of 7 s or more, nearly all of a burst of status that has ended is refused, where `b099ad5` saved a fifth | `TestKnownBugBurstThatHasEndedIsRefusedWhileANeighbourTellsOfALongDelay` | [Notes](design/eased-tests.md#left-to-try). It began at 10 s until [one admission](design/one-admission.md), which saves a fifteenth at 7 and 9 s. |
| While others overload the phones' own radios, a light sender's status can be refused too | `TestKnownBugLightSenderIsRefusedWhileOthersOverloadTheRadios` | It came with [one admission](design/one-admission.md): the fair rate saved all four at once. The rig's other origins never yield. In the model of `credit`, 100 modest senders beside two runaways still save 95%. |

### Abuse, crowds and commands

| bug | test | notes, and what is left to try |
| --- | --- | --- |
| [Telling the users of a node's machine apart](bugs/local-user-speaks-as-county.md) has not been run on macOS or Windows | `TestTheSystemTellsTheNodesOwnUserFromNobodyKnown`, which only those systems run | |
| A flood under many keys buries real calls in a crew's list of the latest. If it claims that lives are in danger, it pushes ordinary calls that come during it off full phones. False notices push out orders where the desk is not trusted | `TestKnownBugAFloodUnderManyKeysBuriesACall`, `TestKnownBugFloodThatClaimsLivesPushesLaterCallsOffASmallPhone`, and two more in the notes | [A proof, and an attempt that cost every full phone](bugs/flood-under-many-keys.md). |
| Nothing checks a CAP alert's signature, or the APK that one phone gives another | `TestKnownBugAnAlertWithAFalseSignatureIsRead`; no test of the APK | [Neither has anything to be checked against](bugs/unchecked-signatures.md). |
| `/v1/latest` ranks as newest an SOS that a paused relay had held | `TestKnownBugLatestRanksAnSOSThatARelayHeldByItsArrival` | [It looks like one from a slow clock](bugs/latest-ranks-held-sos.md). |
| A neighbour can confirm a message falsely, or call an SOS old | `TestKnownBugNeighbourCanMakeAMessageSeemPassed`, `TestKnownBugNeighbourCanSlowAnSOSByCallingItOld` | Proof of storage would be a feature, and no signature covers an age. |
| [Keys that a neighbour only names](bugs/named-keys.md) push older real ones out of a full node's memory | `TestKnownBugKeysThatANeighbourOnlyNamesPushOutRealOnes` | A bound on them had a full node fetch more than it can keep. Forget missed keys in a span of their own. |
| [A surrounded phone](bugs/surrounded-among-few.md) waits for the next message, if the honest ones that it meets late have restarted, or got the last message late themselves | `TestKnownBugSurroundedPhoneDoesNotCallOneThatGotAMessageLate` | Their marks are often of messages that the node has and cannot find by a mark. |
| A node that claims to be a narrow only way can leave the whole mesh 200 bytes a second of status. The floor was a fiftieth of a radio | `TestFalseWordOfNoRoomLeavesTheFloor` holds the floor, and is no known-bug test | [A real line of 5 kbit/s](design/thin-lines.md) looks the same, and there the promise of reach wins. |
| A neighbour can make a node say that it has caught up, or take most of a slow radio by false need. Beacons can be forged or flooded, and hide up to 7% of single messages. A new address escapes a ban, a phone can relay a whole link, and strangers can drain batteries | no test | [Notes](design/strangers.md). |
| A shelter that has nearly reached its `--max-bytes` refuses a crowd behind one router up to 160 KB early | `TestKnownBugACrowdBehindOneRouterIsRefusedWhileThereIsRoom` | [Notes](bugs/router-refused-early.md). |
| Past 1,024 connections to the API, new readers are turned away. Sends get in | `TestKnownBugReadersBeyondTheCapAreClosed` | [Some cap is needed](bugs/crowd-starves-readers.md). |
| With 200,000 calls, hundreds of moving crews that sort by distance can time each other out | `TestKnownBugEachStepOfACrewThatSortsByDistanceTakesAPassOverAllCalls` | [Each new list passes over all calls](bugs/crews-blank-the-desk.md). |

### The pages and the app

| bug | test | notes, and what is left to try |
| --- | --- | --- |
| A crew's page does not survive a reload out of reach, under the node's own certificate | `TestKnownBugJobsDoNotOutlastAReloadUnderTheNodesOwnCertificate` | [Chromium allows no service worker there, and caches nothing](bugs/crew-reload-under-own-certificate.md). |
| An address that she has left for a new pin stays unmarked among her words: in the desk's row, and in a call that continues hers | `TestKnownBugAnAddressThatSheHasLeftStaysAmongHerWords`, for the row | A message's text ends with its place. Only the card takes that off, and says "Was at". The row lacks the first place, and `wordsOf` in `call/repeat.go` repeats it as words. |
| Only the browser that sent or withdrew an order is alerted when another desk's withdrawal or update crosses it | `TestKnownBugOnlyTheScreenThatSentAnOrderIsToldOfItsWithdrawal` | What it sent is in the browser's storage. The node could tell, as it does of calls. |
| A new alert shifts the desk's map, so on a touch screen a tap on a pin can choose another call or none | `TestKnownBugANewAlertShiftsTheDesksMap` | [It stays still under a mouse](bugs/alert-moves-the-map.md). Give the alerts a fixed height, or ignore a tap on a map that has just moved. |
| A search of check-ins misses a telephone number in a name, if it adds a country's code or leaves out the area's | `TestKnownBugACountryCodeHidesANumberInACheckIn` | The search of calls allows for a country's code. |
| After a wipe, a caller's alert that she has an SOS open stays beside the one that it is gone | no test | Seen once in a browser. |
| A search of check-ins takes a pass over all calls' words for each different name that it finds | no test | [Notes](bugs/safe-beside-her-sos.md). Not timed past 20,000 calls. An index of callers' names would mend it. |
| After a reboot, [the app](design/android-courier.md) sends an unsaved SOS, but gets no position until it is opened | `TestKnownBugTheServiceMayNotLocateAfterAReboot` | Android allows that only to an app that may locate its owner at all times. |

## Missed targets

These miss an aim for speed, and break no promise.

| miss | test | notes, and what is left to try |
| --- | --- | --- |
| [`bluetooth` saves a quarter of its status](design/plentiful-air.md#bluetooth-saves-less), where `1340687` saved two fifths | `TestKnownBugFullBluetoothSavesLessStatusThanFits` | Letting it pull won that back, and broke reach in `surge`. Bound the slowest pull first. |
| [`phone-return`](design/return.md#both-limits-at-once) heals in over 45 s on about two seeds in five | `TestKnownBugReturnOnPhoneBluetoothHealsSlowly` | Relays are full. Smaller messages, or a second tree. |
| [`phone-village`](design/slow-breaks.md#the-tail-of-phone-village) misses its 8 s on about one seed in five | `TestKnownBugVillageOnPhoneBluetoothHasALongTail` | More links gained nothing. It is mostly dials that fail. |
| [`phone-town`](design/thin-places.md#what-is-left) refuses a few status on about one seed in three. It rarely misses 20 s: on none of the preset's seeds 2 to 18, but one other draw took 37 s and broke reach, with a late build of one admission | `TestKnownBugTownOnPhoneBluetoothRefusesStatusOrIsLate`, which stops at the first refusal | Lend an origin a few status while the mesh is calm. |
| In [a village of 72 hours](design/matters.md#long-runs) whose phones' own messages take half of their 10 MB, a message costs 66% more on the third day than on the second | no test; `bench/days -village -seed 71` | Not traced. At 16 MB it was 8%. |
| While a desk takes in 10 million messages, [its slowest triage](design/long-history.md#why-a-triage-waits) takes 1.8 to 4.4 s for an aim of 1, and a live SOS 2.3 to 2.9 s for 2. The whole takes 340 s, for 275 | no test; `bench/desk catchup` | Shorter turns of the index, and one unpacking of each message. |
| An export of 200,000 calls takes about 1.5 times as long as `b099ad5`'s. That is an estimate, from two separate timings | no test | [Its profile is flat](design/index-of-calls.md#two-slow-readers). |

## Reported, and not yet looked at again

- On a machine with 400 to 700 runnable threads and a slow disk, the outside check [broke](design/sealed.md) `copies`, `passed`, `prompt` and `reach` in every run, and `current`, `feed` and `answers` once. Several page tests timed out. Released code was not run beside them, so throttling may have a part in it. `copies` allows 1 s for a new key, which takes about ten syncs.
- While a newcomer took in a million messages on a busy machine, its neighbour refused 130 of 810 status. A processor's room is the suspect.
- [What matters first](design/matters.md): a full phone that never gets a call's end keeps it as open.
- A folder whose limit was lowered to a twentieth later passed it for a moment, by about a tenth. Its ledger then took two fifths of the limit, so a rewrite of that is the suspect. Not traced.
- Leads on sealing, model-labelled: the help point's form does not say that a name is sealed. `export --near` misses a hidden place. A caller who is joined to a row late is told who is coming, but not what that crew had already written. One CAP version of a sealed call of 18 messages had 128 KB of references, and sealed parts count among its versions.
- [An emptied file of SOS in an upgraded folder](design/scripts-across-link-versions.md#a-wrong-guess-and-a-lead), which no neighbour can replace, is not counted in `damaged` or `given_up` within 45 s.
- Since [the node measures its medium](design/medium.md), and not traced: `surge` heals later.
- With paths, throttled nodes and waves, seed 1 of `tidewater-mixed` went from 13.7 to 15.5 s, and `tidewater-heavy` from 10.1 to 9.3 s. One run each cannot tell a draw from a slower mesh.
- `tidewater-mixed` [went from 14.7 to 19.3 s](design/heavy-valley.md#the-whole-valleys), in one run each. Its tail is probably [that of its unluckiest slow phone](design/plentiful-air.md#tidewater-mixed). `town` 11003 took 2.6 s, where other seeds take 1.
- Real processes at 22 to a core, and new seeds of the three `tidewater` valleys. `long-absence` 903, and `town` 2701 at 1,300 a second, kept every promise at `589ba4c`, and `tidewater-heavy` 7310 did at `e3c66b8`.
- A node of `04a729d` does not say why it cannot link. Off Linux, [a drill's backup](bugs/drill-backup-of-running-node.md) does not wait for its node to stop.
- [Each start that saves a message](bugs/short-starts-use-up-files.md) leaves three small files, which every later start syncs. The 1,000th took about 0.7 s.
- With IPv6 off, six laptops that each had Wi-Fi and a cable to one network sent 122 datagrams a second, where they used to send 16. Answers to deaf laptops grow as their number times that of the others.
- A read that finds a new reply [folds its call whole](design/index-of-calls.md#a-flood-of-replies), so a live flood on one call makes each read dearer.
- On a trial build, `quarter-air-long` 7102 took 22.8 slots, where 20 are allowed. `shelter` 206 misses its 5 s for SOS. Two builds near [the price of the dearest air](design/dearest-air.md) broke reach on `town-air` 202, and the cause is not proved.
- Leads in the mesh: a bridge that serves the oldest of a backlog first on a very slow link; a fast path with a round trip of 600 ms that is measured at 650 kbit/s, and a hub with 16 dependants on it that was 2.6 s late once; a newcomer that had 428 of 12,368 messages 45 s after its neighbour's reads worked again, in 1 run of 4 and not in 12 since; idle nodes that send 1.3 KB/s at a round trip of 2.7 s; a restarted forgetful phone that took 9 to 48 s for a later boat's old messages, where `a28b1ab` took 17 to 29; 15,000 messages of backlog that took 60 to 90 s at a round trip of 1.5 s; a few live SOS that waited 30 to 100 s behind a catch-up on a slow link; a hub at a round trip of 2.8 s whose dependants lacked messages after 60 s in 1 run of 10; a restored phone, mostly full of its own messages, that lacked 69 of them after 80 s; relinking that grows slower with each new lease behind a dead router.
- The store is new. [The old one's leads](design/store-leads.md) have not been tried on it. [Its model](design/store-model.md#fresh-lives) still fails about one fresh life in 3,000. About one seed in 100 [has two lives](design/store-model.md#seeds-with-two-lives). Those that are not mended have rows above. How a restore is told on Windows and [on a phone](bugs/copy-unnoticed-on-arm.md) has not been run, and on FAT a new mount may pass for one.
- [A full relay once said `catching_up` for minutes](bugs/relay-awaits-one-key.md). [The pipe](design/pipe.md) has since replaced that code.
- A restored, full relay once said `catching_up` [for 80 s](bugs/passed-never-asked.md), which is not explained.
- Leads on calls, each seen once: after 14 joins and splits of one call, a `low` triage of its row did not lower it; a helper who undoes `resolved` on a row tells the duplicate's caller "Is not coming"; a CAP Update's `note` is dropped.
- Leads on the pages and clients, each seen once or only read: a practice call's made-up name goes with the next real SOS; an `unassign`'s words are not in the crew's alert; a crew that stops sharing its position keeps it at the desk for 10 minutes; a stolen key's own order vanishes with no alert, and at a node that has had no link a returning one raises none; `/desk` and `/` each send only their own outbox; the app notifies of no triage; `--https` with an address that the machine lacks stops a start.
- [Chromium once crashed](bugs/chromium-crashes-in-fontconfig.md) under a test of the page.
- An API refused connections in 1 run of 85, and not in 950 starts since. [A taken port would do that](bugs/accept-stops-node.md).
- Leads on disks: on an aborted ext4, `status` never names the disk; on Windows, [`Close` may wait for a hung read](bugs/close-waits-for-hung-read.md).
- [A firewalled hub](bugs/firewalled-hub.md) has not been tried in series.
- World 1011 is late on its own draw since `5ce451bd`, but on none of 60 others, where `8177236a` is late on 4.
- Seed 31001499 of the store's model had an SOS refused on a full disk that hung. The model's send does not wait as a node's does, which may be the cause.

## No fix

| limit | reason | test |
| --- | --- | --- |
| A message's only copy is on a disk that is wiped or rolled back. | There is no other place to get it from. | |
| A retry from a restored disk is handed over again at a node that has forgotten its id. | [A finite folder cannot know every id](bugs/forgotten-twin.md), and the restored sender knows nothing of its first try. | `TestKnownBugRetryIsHandedOverAgainOnceItsIDIsForgotten` |
| A follower gets messages again that could not be read for over a minute. | [Until it recovers, that disk answers as a dead one does, and a reader that has passed the hole has the same cursor as one that had read them](bugs/long-read-error.md#no-fix-is-possible-for-one-sector). | `TestKnownBugFollowerGetsAStretchAgainThatWasUnreadableForMinutes` |
| On btrfs, `cp --reflink=always` fails for the file `reserve`. | [A file that can be written on a full disk cannot be cloned so](bugs/reflink-copy-of-the-reserve.md). | |
| A crash in a hand-over skips a batch, which is reported and stays in history. | At most once forces that choice. | |
| Snapshots of hard links that fill a node's disk have its own SOS refused, once its reserve is spent. | Deleting a shared file frees nothing, and any reserve ends. Its size, up to 1 MiB or about 1,000 short SOS, is a choice: each node writes it at its first start. | `TestSnapshotsThatFillTheDiskKeepNoSOSOut` |
| A full phone gives up others' oldest messages, and one whose own fill it refuses more. Beside a snapshot of hard links it may have room for few. | The disk is finite. | |
| "Passed" stays true if the phone that confirmed a message later gives it up. | It was true, and the origin cannot know when that ends. | |
| Except at a desk that has never had a copy, a node whose file `identity` is lost takes a new key, and logs how to get the old one back. | [Deleting that file is the documented way to ask for one](bugs/missing-key-file.md). | `TestANewKeyIsNotWrittenOverTheLastCopyOfTheOldOne` |
| After a wipe, only a desk can end the calls that a phone had made, or that a guest had made at an earlier release. | Their key is gone, and [they have no lock](bugs/cancel-after-wipe-untold.md). | |
| A call that has lost its first message has no date in CAP, if a program's updates give no `call_s`. The alert says so. | [No message that is left has the date](bugs/cap-export-times.md). | `TestAStandInWhoseUpdatesDoNotDateItsCallSaysSo` |
| A second person on a shared phone who gives no other name adds to the first one's call. | Nothing tells them apart. | |
| A check-in has no warning after her SOS from another shelter, under another name or none. | [The call shares nothing with it](bugs/safe-beside-her-sos.md), and is the same as a stranger's. | `TestARelativeIsToldThatANamelessSOSFromElsewhereWouldNotShow` |
| A node that cannot read a call's sealed name lists a check-in under that name from another phone with no warning. | [Anyone can check in under any name, so the warning would tell him who has called](design/sealed.md#a-check-in-beside-a-sealed-name). | `TestKnownBugShelterListsACallerWithASealedNameAsSafe` |
| `sos_kept_since` counts a message from a clock that is far ahead by its arrival. | [One phone could make all say that they keep nothing](bugs/kept-since-too-early.md). | `TestAMessageFromAClockFarAheadCountsByItsArrival` |
| A wiped station that is named again is listed twice. | [Its old key is gone, and two shelters can have one name](bugs/station-listed-twice.md). | |
| While every read of a message hangs, the feed and the API's full lists wait. | [That message may change any call](bugs/hung-reader-holds-up-others.md). | `TestAReadThatHangsDuringIntakeHoldsUpOnlyThoseWhoNeedIt` |
| A forgetful node may not fetch again what damage or a power cut took from a span that it has forgotten. | [Once it has given up a later message of that sender, its folder is the same as if it had handed the lost one over](bugs/recalled-then-lost.md). | |
| A forgetful relay of `b099ad5` hides old messages from a node of `8177236a` next to it, and the other way round. | [Neither has the other's records](bugs/forgetful-relay-between-releases.md). To upgrade either is the fix. | |
| If a caller's note and the close are both written by hand, or at nodes of an earlier release, the close stands. | [Neither says what its writer had read](bugs/close-over-callers-note.md). | `TestAPlainNoteUndoesNeitherHerOwnEndNorACloseOfAnEarlierRelease` |
| Removing a desk's key closes again the calls that it had reopened. | [A thief's reopening has the same bytes as the clerk's](bugs/removed-key-takes-its-reopenings.md). | `TestARemovedKeysReopeningGoesWithItUnlessTheCallerHasWrittenSince` |
| A short cursor, into an earlier release's messages, passes unchecked on another history. | [Two folders give the same number, and released programs compare those](bugs/bookmarks-and-earlier-releases.md). | `TestKnownBugACursorIntoAnEarlierReleasesHistoryIsNotChecked` |
| A key that a neighbour only names keeps a node catching up. | [An honest full relay whose source is away sends the same bytes](bugs/named-keys.md). With an expiry, a node that lacked an SOS said that it was current. | `TestKnownBugKeyThatANeighbourOnlyNamedKeepsANodeCatchingUp` |
| A cut-off group says that it is current. | It cannot know what it has missed. | |
| While a disk fails writes, SOS can take a folder past a very small `--max-bytes`. | No log can go until it is sealed, so a failure that lasts must end in this or in a refused SOS. More room under the limit would put that off, and cost history at all other times. | `TestSOSPassesTheLimitWhileOneOfTwoSealsFails` |
| In a browser, an SOS's position waits while the page is hidden. | [Chromium gives a hidden page none](design/android-courier.md). | `TestKnownBugPositionWaitsWhileThePageIsHidden` |
| A weak, full path can drop its link, which costs a dial. | [Five silent seconds cannot be told from death](bugs/links-with-no-fix.md). | |
| A pair can hold two links for a round trip, if its driver changes addresses and gives no caller's beacon. | [That breaks the driver's contract](bugs/links-with-no-fix.md). | |

## Gone with a design

These were open at `b099ad5`. Their own files here still describe the old design.

| bugs | design | tests |
| --- | --- | --- |
| A running copy lacked own messages; a filled disk refused SOS | [The store](design/store.md) | `TestCopyOfARunningFullNodeHasAllThatItHadSaved`, `TestDiskThatAnotherProgramFillsKeepsNoSOSOut` |
| Wrong counts after damage or a kill | The same | `TestDamagedMessagesAreCountedOnceThoughTheyAreGivenUp`, `TestPowerCutAtEveryStepOfGivingUpSpace` |
| Slow reads dropped links; hung or dead sectors stopped thinning, or cost own messages | The same | `TestHungOrSlowReadsOfMessagesHoldNoCallUp`, `TestHungMergeStopsNoDeletion`, `TestSavedMessageOutlivesAnyFaultOfOneFile` |
| Clones, unpacked backups and lower limits cost others' history | [Giving up space](design/room.md) | in that file's table |
| A hung disk held the node up | [A disk that hangs](design/store-hung-disk.md) | `TestNewKeyOnAHungDiskHoldsNoCallUp` |
| Desks behind full relays lacked messages, or said that they were current | [The pipe](design/pipe.md) | `TestManyMessagesDeepInAForgottenSpanCome`, `TestForgetfulNodeIsNotCurrentUntilItHasDugAtALaterLink` |
| Old backups that were unpacked over each other | [The upgrade](design/upgrade.md) | `TestAMixOfOldFoldersKeepsEveryMessageAndAsksTheApplication` |
| CAP alerts that ended the wrong order, or none, unseen | [Notices](design/notices.md) | `TestNoticesAreThoseOfAPlainModelHoweverAlertsAreRead`, `TestAnOrderInDoubtStandsWithTheOtherWordsBesideIt` |
| Restored phones that moved a call back; updates that became calls | [Calls](design/calls.md) | `TestWordsFromARestoredPhoneDoNotMoveItsCallBack`, `TestAnUpdateOfAStrangersCallIsRefused` |
| Scripts' claims under fast clocks and retries; a former desk's cancel | The same | `TestNoFastScriptsClaimCountsAfterAClose`, `TestARetryFromARestoredDiskOrdersAScriptsWordsAlikeEverywhere`, `TestFormerDeskCancelsACallThatItsNodeHasLost` |
| A feed that missed changes, or said `missed` needlessly | [The index](design/index-of-calls.md) | `TestAFollowerOfASearchHearsOfEveryChangeThoughTheWordsWereReplaced`, `TestMissedMeansOnlyARealLoss` |

## Fixed at f523d34

These were reported at `7fbccfa`, and have no file of their own.

| bug | test |
| --- | --- |
| twice_without_twin | `TestNoForgottenMessagePassesForNew` |
| refused_resume_repeats | script passes; Exclude checks room before it clears |
| burst_refuses_sos, full_phone_refuses_sos, sos_refused_while_thinning | `TestOwnerIsNeverRefusedForOthersMessages` |
| thinning_wedges_inbox | `TestOwnMessagesFillTheFolderAndAreAllHandedOver` |
| free_space_unit | vfs `TestFreeSpaceIsCountedInFragments` |
| newest_given_up_first, own_call_reopens | scripts pass at the start |
| copied folders: the four scripts (rerun) and a false alarm on a send | `TestMovedFolderCanStillEndItsCall`, `TestOwnMessageThatIsFetchedAgainIsNoCopy` |
| forgotten key, replay (twice_without_twin rerun) | `TestNoForgottenMessagePassesForNew` |
| small_relay_strands_sos | `TestBoatsBacklogCrossesACrowdOfFullPhones` |
| relay_panics_on_slow_link (the other callers of emit were read: none can meet a nil buffer) | sendqueue `TestNeighbourThatAcknowledgesNothingIsFoundSlow` |
| relay_idles_on_wrong_link | the script passes; no unit test found for it |
| starved_backlog (43.7 s at load 30; it failed at load 200) | `TestAStarvedNodeGrantsBacklogTheLeastCredit`. 40,000 processes not run |
| a live message relabelled as backlog beyond a returning phone | `TestWhatAReturningPhoneFetchesKeepsItsAge` |
| worlds 113339, 941, 3139, 21140, 318030, 318570, 325973; unequal 5200123, 5200154, 5200627; told 5200242; overload 5200564, 5200236; mixed-town preset 13 | Run once each; no test pins them |
| cap_cancelled_comes_into_force, cap_split_warning, cap_fast_clock | `TestAnOrderEndsOnExactEvidence` |
| cap_retry_leaves_broken_notice | `TestRepeatingALongAlertThatWasCutShortCompletesIt` |
| cap_phone_text, cap_ends_early, cap_memory, the other faults of notices | internal/capxml/bulletin_test.go (`TestReadingTakesLittleMemory` and others), `TestAnUntrustedDesksWithdrawalIsShown` |
| cap_cancel_chain | `TestEachCAPMessageEndsAllBeforeIt` |
| withdrawn_notice_returns (past 40,000 topics it is marked) | `TestANoticeWhoseWithdrawalWasForgottenIsMarked` |
| expired_bury_notice | `TestNothingPushesOutANoticeInForce` |
| feed_after_restore, feed_skips_after_tail_damage | `TestACursorFromAnotherHistoryOrOtherKeysStartsOver` |
| nearest_is_not_nearest | `TestNearestAndOldestMeanWhatTheySayWhoeverSentTheCalls` |
| a second desk cannot withdraw | `TestKeysOfOneNameAreOneOfficeInAnyOrder` |
| a stranger's claim hides a call; undoing a close; a reopened call's crew | `TestFollowerOfTheFeedHearsEveryChangeAndLapse`, `TestLifeOfACall` |
| full_disk_drops_notice, same_second_updates, bad_trust_stops_node | Rerun on real nodes |
| long_name_spoils_sos | `TestNothingTypedIsCutShort` |
| two newer notices push an order off; expired bury it | `TestStandingOrderIsNeverPushedOffThePage` |
| notice alerts queue behind others | `TestNoticeAlertGoesBeforeCallAlerts` |
| an update looks like the first edition | `TestUpdatedNoticeSaysSoAndWhatIsNew` |
| untrusting node never shows a withdrawal | `TestPhoneThatDoesNotTrustTheDeskShowsItsWithdrawal` |
| a stranger's claim hides a call for ever | `TestLapsedClaimIsToldAndCanBeRenewed` |
| a reopened call alerts nobody | `TestReopenedCallAlertsAllWhoKnewItClosed` |
| undoing a close does nothing | `TestAnyBrowserOfTheOfficeReopens`, cmd/floodlight `TestUndoReopensWhatThePageClosed` |
| scrolled list misses a turn back | `TestScrolledListTellsOfACallThatWasTurnedBackFrom` |
| crew not told of another's "resolved"; alerts do not say what changed | `TestAlertsSayWhatChanged` |
| double tap dismisses two | `TestDoubleTapDismissesOneThing` |
| old positions stand | `TestMoveInWordsTakesTheOldDistanceAway`, `TestOlderTabSendsNothingOld`, `TestFixReplacesNoBetterPosition`, `TestOldPositionGoesWithItsAge` |
| correction dropped as a duplicate | `TestCorrectionsWhileTheNodeIsDownAllGo` |
| neighbour's call shown as "Your SOS" | `TestCallForANeighbourIsNeverHers` |
| typed words left out | `TestEveryWayToSayStillNeededTakesWhatSheTyped` |
| "10-12" | `TestNothingTypedIsCutShort` |
| overlong SOS fails unseen | `TestOverlongSOSSaysSoInEveryView` |
| another phone closes her call | `TestScriptsAnswerGivesNoPowerOverHerCall`, `TestPhonesOfOneNodeEachHaveTheirOwnCall` |
| leads with "0 reached everyone" | `TestVerdictDoesNotReassureWrongly`, `TestReportSaysWhereAValleyWasCutOff` |
| gaps too wide; split rows; false ends; "in range, but not linked" | `TestEveryRowOfASparseValleyMatchesItsPositionsAndRawRecord` (the issue's three valleys), `TestRowsFollowClusters`, `TestMapKeepsTheMainClusterWhenAnotherOutgrowsIt` |
| Show draws a frame from before the cut; long links not mentioned | `TestShowDrawsTheCutInALongRun` |
| inbox_stuck | `TestInboxGoesOnAfterARestoreOfASmallFolder` |
| follow_misses_restore, follow_dies_in_backlog | `TestFollowersGoOnAfterARestartInTheirFirstReading` |
| Objective-C memory, Swift's failed send | mobile/bind_test.go (reads generated code; not run on Apple) |
| residents share one token | `TestEachRoleReachesOnlyItsOwnPaths` |
