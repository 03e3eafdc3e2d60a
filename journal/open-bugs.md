# Open bugs

Every known bug is in one of three states. A **fixed** one has a file `bug-*.md` here, which names its test, or is in the last table.
An **open** one is below, worst first. Its test runs, sets the bug off and ends in `knownbug.Shows`, so it fails once the bug is gone.
Where no test is named, none has been written yet. The testers were models, and so were the authors.

## Open

| bug | test | left to try |
| --- | --- | --- |
| A running copy lacks older own messages once those take about a third of the limit | `TestCopyOfARunningNodeThatIsFullOfItsOwnHasThemAll` | [Two attempts failed](bug-own-copy-too-small.md). With one copy of a body, a restore loses what a copy gains. |
| [A clone of a full node's folder](bug-clone-spiral.md), as `cp -a` makes on XFS and btrfs, has a node that is limited by its disk thin down to 32 MB | `TestKnownBugCloneOfAFullNodeMakesItGiveUpItsHistory` | An attempt mended one backup, and would starve a node whose snapshots are taken in turn. |
| A backup with no `senders` (of `7fbccfa`, or of `e3c66b8` before it thinned), unpacked over its folder of a moment later that was killed while thinning, can lack others' messages of two rounds | `TestEarlierReleasesBackupOverAFolderThatWasThinningIsWhole` | Nothing known: [the files are just those of a crash](bug-restore-taken-for-crash.md). [Their times mislead](bug-times-pick-wrong-course.md). |
| Where either is of `7fbccfa`, a backup unpacked over a shorter course of a full folder comes back only as far as the limit has room | `TestEarlierReleasesBackupOverItsShorterCourseIsWholeUnderItsLimit` | [Nothing in the files tells](bug-abandoned-course-wins.md). [An attempt by their times failed](bug-times-pick-wrong-course.md). |
| [Reads of part of the log that fail](bug-long-read-error.md) for over a minute, or any for over 5 s during a start, count as damage until they work again. A follower of history then gets those messages again | `TestKnownBugReadsThatFailDuringAStartAreDamage`, `TestKnownBugFollowerGetsAStretchAgainThatWasUnreadableForMinutes` | A cursor does not say whether its reader passed the stretch before the loss. |
| [A follower that crosses damage](bug-follower-crosses-damage-untold.md) on a full node is not told of messages there that read well again and are then given up | `TestKnownBugFollowerThatCrossesDamageIsNotToldOfWhatIsThenGivenUp` | An attempt that kept them left nothing to thin. |
| Where own messages fill the limit, [a follower is not told of SOS and orders](bug-given-up-at-end-of-history.md) that are given up after the last plain status | `TestKnownBugFollowerIsNotToldOfSOSThatWereGivenUpAtTheEndOfHistory` | To spare the very last message reopened calls. |
| [A message that was written off twice](bug-old-copy-counted-as-given-up.md) can count twice in `given_up` | `TestKnownBugMessageThatWasWrittenOffTwiceIsCountedTwice` | The same attempt as for a follower that crosses damage. |
| [After a kill while thinning and a raised limit](bug-held-and-given-up.md), `given_up` counts some messages that are still held | `TestKnownBugKillWhileThinningCountsMessagesAsHeldAndAsGivenUp` | The mending that follows a restore can shut the inbox. Not built. |
| [Words from a restored phone](bug-mobile-words-move-call-back.md) that has not caught up move its call back to an older position and head count. So they do on the page, if the lost update was not that browser's | `TestKnownBugWordsFromARestoredPhoneMoveItsCallBack` | Two rules in the reader ignored real moves. A key that marks repeated details. Not built. |
| [An app's update from a phone that was restored from before her cancel](bug-mobile-update-after-lost-cancel.md), and has not caught up, reaches no crew | `TestKnownBugAnUpdateFromAPhoneThatHasLostItsCancelReachesNoCrew` | To send it again raised calls that the app could not cancel. |
| [An app's update of a stranger's call](bug-mobile-strangers-update.md) makes a new call with her details. After a wipe, an app that keeps its old id [makes one after each start](bug-mobile-updates-make-many-calls.md), which its cancel does not end. This came with a fix | `TestKnownBugAnUpdateOfAStrangersCallMakesACall` | A wiped phone's own call is just like a stranger's. Let the app say which it is. Not built. |
| [A Cancel for one area that is read in the middle of its order](bug-cap-end-amid-order.md) can still end all of it, if an earlier release was sending that, or at a spare desk that lacks its opening. An order that was cut off outlasts a reworded Cancel for everything, with exit code 1, until it is read again: that came with a fix | `TestAnEndThatIsReadAmidAnOrderWithNoOpeningLeavesTheRest` | Nothing in an earlier release's messages says that more follow. |
| [A Cancel for a part](bug-cap-area-spelt-otherwise.md), in other words, that repeats every outline and geocode ends the whole order, with exit code 0 | `TestAnEndForAPartThatRepeatsEveryOutlineLeavesTheRest` | To doubt it left orders standing that every release has ended. |
| [A fast clock's all-clear](bug-cap-fast-end-kills-order.md) that is read after a later order ends it, if neither refers to the other | `TestAFastClocksEndThatIsReadLateLeavesALaterOrder` | Nothing known: it is just like a right clock's, read in order. |
| [An outdated notice stands](bug-cap-outdated-stands.md) if a CAP sender refers only to its first alert, and its alerts are read out of order or change their `event`. The command exits 1. This came with a fix | `TestAlertsThatReferOnlyToTheFirstComeToTheSameInAnyOrder`, `TestAnUpdateThatChangesItsEventEndsTheOneBefore` | One attempt lost orders. The same input can mean that the order holds. |
| [So it does](bug-cap-outdated-stands.md) after a Cancel or Update that rewords its area, or a Cancel that refers to or follows an alert which the desk missed. The command exits 1 | `TestAnEndInOtherWordsEndsAnOrderWhoseFirstAlertWasMissed`, `TestAnEndThatRefersToAMissedAlertEndsTheUpdateBeforeThat` | An attempt by polygons lost an order. |
| With no geocodes, a Cancel in one language leaves the area in another. The command exits 1 | `TestACancellationEndsAnAreaInEveryLanguage` | [Nothing short of a dictionary](bug-cap-translated-area.md). |
| [A Cancel for everything](bug-cap-area-spelt-otherwise.md), in other words that fit only some of the order's names, leaves it standing. The command exits 1, as it can for a right Cancel of a part. This came with a fix | `TestAnEndForAllInWordsThatFitSomeAreasEndsTheOrder`, `TestATranslatedEndWithAllOfAnOrdersWordsIsNoFailure` | The same input can mean only those areas. |
| [A translation with no area](bug-cap-cancel-repeats-block.md) stands after a Cancel, beside a block that names none. So it does in a notice of an earlier release, which came with a fix. The command exits 1 | `TestATranslationWithNoAreaEndsBesideABlockThatStands` | A mark for each block. Not built. |
| [A former desk browser's cancel](bug-pass-cancel-after-restore.md) does nothing if its restored node lacks the call | `TestFormerDeskCancelsACallThatItsNodeHasLost` | One attempt published her secret, and was undone. The page could say in which role it called. |
| [A desk that lacks a caller's latest update](bug-closes-left-open.md) cannot close her call elsewhere. It may never have fetched it, or have thinned it first as status or for a slow clock | `TestADeskThatHasGivenUpTheLatestUpdateClosesTheCallEverywhere` | One attempt closed calls over unseen pleas. Fetch a call's words by its id. |
| [A script's word with no `seq` that is retried from a restored disk](bug-twins-order-words.md) has two times, so two nodes can differ on whether a crew is coming | `TestARetryFromARestoredDiskOrdersAScriptsWordsAlikeEverywhere` | History would have to show both twins. Not built. |
| [A fast script's claim](bug-script-claim-after-fast-clock.md) still counts again beside a faster one if the close does not name it in `voids`: that of an earlier release, or for a thirteenth | `TestAFastScriptsClaimStaysVoidAfterACloseThatDoesNotNameIt` | Nothing known: it is just like a right clock's later claim. |
| [A follower of a search](bug-search-follower-misses-end.md) hears only of a call's end or reopening, not of a move or a claim, once 20 later texts have replaced the update with its words. Of a call that lacks its first message it then hears nothing | `TestAFollowerOfASearchHearsOfAMoveThoughTheWordsWereReplaced` | Read the replaced updates at each change, up to 200 under the list's lock. Not built. |
| Past the list's limit, [a follower that goes on from a call's `cursor`](bug-feed-drops-lapse.md), not the page's `next`, is not told of a lapse on a dropped call | `TestAFollowerWithACallsCursorIsToldOfADroppedLapse` | To tell it made its long polls spin. |
| Past the list's limit, [the feed can say `missed` needlessly](bug-feed-missed-needlessly.md), once for a dropped claim whose call came back. This came with a fix | `TestAFollowerMissesNothingByTheLapseOfACallThatCameBackAndEnded` | Count the claims of each second. Not built. |
| [A part of a long notice that comes while another is still missing](bug-middle-of-notice-untold.md) raises no alert, if the first was acknowledged | `TestKnownBugPartOfANoticeThatStillLacksAnotherIsNoAlert` | Remember how many were missing. Not built. |
| [Twelve desks at a forgetful hub](bug-desk-behind-forgetful-hub.md) get several boats' older SOS in up to two minutes, not one. A desk can say that it is current until a boat that knows of less than it does has been searched. Since that fix, live status at a busy hub took 31 s in one run of ten | `TestManyDesksBehindAForgetfulHubAreOnTime` | |
| [An honest SOS is late under spam](bug-sos-under-spam.md) on a slow radio. In a mesh of over 250 phones, or if the flooder uses few keys, it may not arrive until the flood ends | `TestHonestSOSAreOnTimeUnderALongFloodOfSpam` | Four attempts failed, and a fifth mended a part. |
| [An old message in a forgotten span](bug-fast-clock-hides-present.md), or a restored node's own, comes slowly. [The node says that it is current](bug-current-while-digging.md) until the first find at a neighbour that it meets later, between a hub's turns, and while it digs for its own with no keys forgotten. Others' do not come if over 1,024 (or a sixteenth of the room) are found, hardly in a hub's turns, and not from deep in an earlier release | `TestKnownBugForgetfulNodeIsCurrentUntilItsDigAtALaterLinkFindsSomething`, `TestKnownBugManyMessagesDeepInAForgottenSpanDoNotCome` | An index by sender. Not built. |
| [A full hub with one link](bug-full-hub-with-one-link.md) passes on only what its disk holds | `TestKnownBugFullHubWithOneLinkPassesOnOnlyWhatItHolds` | Errands that outlast their link. Not attempted. |
| [No link](bug-no-link-across-subnets.md) with IPv6 off across subnets, where one is not Linux, or has `rp_filter` on and no route to the other | a case of `TestBrokenNetworks` | Raw sockets, which need root. |
| With IPv6 off, no link [where only one has the other in its subnet](bug-no-link-unequal-masks.md), or [on a second segment with the same subnet](bug-no-link-same-subnet-twice.md) | two cases of `TestBrokenNetworks` | Announce the second port to all, which would slow other dials. Not built. |
| [A message behind keys that nobody has](bug-boat-behind-unavailable-keys.md) is late at [a hub](bug-full-hub-strands.md), by two turns for each 2,000 or so | `TestKnownBugStatusBehindKeysThatNobodyHasIsLateInShortTurns` | Those questions are held to a hundredth of the radio. |
| [A surrounded phone](bug-surrounded-among-few.md) that meets honest ones over 20 s after a message waits for the next message | `TestSurroundedPhoneCallsOneThatItMeetsLongAfterAMessage` | One attempt only moved the limit to 30 s, and one made quiet meshes dial. |
| [A full relay said `catching_up` for minutes](bug-relay-awaits-one-key.md) for one message, in 1 of 40 runs of act `forgetful` | | Three causes are fixed, and none is known to be that one. It did not come in 48 runs since, or on 161 seeds in virtual time. |
| A neighbour can confirm a message falsely, or call an SOS old | `TestNeighbourCannotMakeAMessageSeemPassed`, `TestNeighbourCannotSlowAnSOSByCallingItOld` | Proof of storage would be a feature, and no signature covers an age. |
| [A hung read of the index or the memory, and a rebuild,](bug-long-calls-hold-the-lock.md) hold the node's lock, and so for up to a minute do reads of the index and the log that fail together. So do reads of the second copies and of files that are set aside | `TestKnownBugHungReadOfTheIndexHoldsItsCallUp`, `TestKnownBugRebuildReadsTheWholeLogInOneCall`, `TestKnownBugIndexAndLogThatFailTogetherHoldACallUp` | A state in which the protocol relays from memory and puts off searches. Not built. |
| [Sound messages near a sector that hangs](bug-unread-taken-for-absent.md) wait as long as it does: about 100 of 3,000 | `TestKnownBugSoundMessagesNearAHungSectorWaitWithIt` | Reads that bypass the kernel's cache. Not built. |
| [Many slow reads](bug-slow-reads-drop-links.md), each under a quarter of a second, hold the node's lock, so links drop and an SOS can take 6 s | `TestKnownBugManySlowReadsHoldACallUp` | A budget for them did not keep the links. |
| [A read of the memory that hangs in a merge](bug-hung-merge-stops-thinning.md) stops all thinning | `TestKnownBugHungReadOfTheMemoryHoldsThinningUp` | It needs the fix for hung reads under the lock. Not built. |
| [A copy that hears its original while its disk hangs](bug-new-key-hangs-node.md) holds the whole node up | `TestKnownBugNewKeyOnAHungDiskHoldsItsCallUp` | Write the key aside, and change over afterwards. Not attempted. |
| [A dead sector in a long segment that a snapshot shares](bug-dead-sector-beside-snapshot.md) stops all thinning for about a minute, in which a full node relays others' messages from memory. This came with a fix | `TestKnownBugDeadSectorInALongSegmentBesideASnapshotHoldsOtherThinningUp` | Two attempts gave up newer messages for good in place of the wait. |
| [Snapshots of hard links that fill a full node's disk](bug-snapshots-refuse-sos.md) have its own SOS and its inbox refused | `TestKnownBugSnapshotsOfAFullNodeKeepItsSOSOut` | One attempt starved a node whose snapshots are taken in turn, and was undone. Another took the room that thinning needs. |
| [A disk that another program has filled to the last block](bug-filled-disk-stops-thinning.md) can stop thinning until room is made, and own SOS are then refused: in 1 run of 11 under bursts, and in the one run on btrfs | `TestKnownBugFilledDiskIsNeverThinnedOnceItsLoanIsLost` | Three causes are fixed. A thinning that needs no room. Not built. |
| [Two nodes that share a weak network and a good one](bug-stays-on-weak-path.md) stay on the weak one | `TestDialTakesTheBetterOfTwoPaths` | One attempt missed a cable that was put back, and trusted forged beacons. |
| [Plain worlds 122753 and 700044](bug-late-worlds.md) are late, by bursts that nearly fill the deadline. So are 8100238 and some hard worlds, by up to 100 s | `TestWorldsThatHaveBeenLateKeepEveryPromise` | No one mechanism is the cause. |
| About one run of `bluetooth-boats` in forty [heals late](bug-late-worlds.md) | `TestKnownBugBluetoothBoatsHealLate` | |
| [Hubs in series](bug-hubs-in-series.md) are late on 15 seeds of 100 | `TestHubsInSeriesKeepEveryPromise` | No change of the weights helped. |
| [A hub with more dependants than slots](bug-hub-on-long-path.md) is late at round trips of 2 s and more | `TestHubOnALongPathKeepsEveryPromise` | Other lengths of turn did not help. A shorter dial needs a new handshake. |
| [Laptops that hear no beacons](bug-deaf-laptops-wait-for-turns.md) wait minutes for turns at a full node | `TestKnownBugLaptopsThatHearNoBeaconsWaitLongForTurns` | A laptop could learn that it is deaf. Not built. |
| [A hub that takes no calls](bug-desk-that-takes-no-calls.md) is late from a round trip of 0.6 s | `TestKnownBugDeskThatTakesNoCallsGivesTurnsSlowly` | Not attempted. |
| [A busy hub with near and distant dependants](bug-hub-starves-distant-neighbour.md) is late: SOS took up to 70 s at a round trip of 1.5 s, and status 59 s at 0.6 s | | Two causes are fixed. End the near ones' turns first. Not built. |
| [A link behind somebody's upload](bug-grown-round-trip-starves-link.md) can stay starved if a radio is taken for slow: status was late in 1 run of 5 | `TestKnownBugRadioThatIsTakenForSlowStaysStarvedBehindAQueue` | One cause is fixed. Time the radio apart from the queue. Not built. |
| [A path that grows to 1 s or more](bug-burst-throttles-long-path.md) after its link was made can be throttled by a burst | | Read the round trip again while the link lasts. Not built. |
| [On a starved machine](bug-starved-catch-up-is-late.md), a backlog crosses two forgetful relays late, and the outside check then fails | | The cause was not isolated. |
| A very slow phone lags while status is saved | `TestHopelesslySlowPhoneGetsAllThatIsSaved` | To hold status for it would let one phone stop a county. |
| Where laptops are firewalled and [one opens its firewall](bug-opened-firewall-waits.md), an SOS waits until one of them tries it: 5 and 36 s in two runs of thirty. Since that fix, a lone one beside a desk took 93 s in one run of 14 | | The first call is by chance. |
| [A node keeps changing its parent](bug-tree-never-settles.md) in about one still mesh of a thousand | `TestNobodyChangesParentOnceAMeshIsStill` | A fix made an overloaded world late, and was undone. |
| [After a backup is unpacked over a full folder](bug-over-limit-after-restore.md), `disk_bytes` can be over the limit for under a second | `TestKnownBugBackupOverAFullFolderStartsOverItsLimit` | The files are over it before the start. To thin first would hold an SOS up. Not built. |

## Reported, and not yet looked at again

- Real processes at 22 to a core, and new seeds of the three `tidewater` valleys. `long-absence` 903, and `town` 2701 at 1,300 a second, kept every promise at `589ba4c`, and `tidewater-heavy` 7310 did at `e3c66b8`.
- A node of `04a729d` does not say why it cannot link. Off Linux, [a drill's backup](bug-drill-backup-of-running-node.md) does not wait for its node to stop.
- LAN beacons can be forged or flooded, a new address escapes a ban, a phone can relay a whole link, and strangers can drain batteries.
- The outside check still waives catch-up at a node that has a limit, lets a running copy lack messages if it reports damage, and puts no bound on a gap.
- Leads in the mesh: a bridge that serves the oldest of a backlog first on a very slow link; a fast path with a round trip of 600 ms that is measured at 650 kbit/s, and a hub with 16 dependants on it that was 2.6 s late once; a newcomer that had 428 of 12,368 messages 45 s after its neighbour's reads worked again, in 1 run of 4 and not in 12 since; idle nodes that send 1.3 KB/s at a round trip of 2.7 s; a restarted forgetful phone that took 9 to 48 s for a later boat's old messages, where `a28b1ab` took 17 to 29; 15,000 messages of backlog that took 60 to 90 s at a round trip of 1.5 s; a few live SOS that waited 30 to 100 s behind a catch-up on a slow link; a hub at a round trip of 2.8 s whose dependants lacked messages after 60 s in 1 run of 10; a restored phone, mostly full of its own messages, that lacked 69 of them after 80 s; relinking that grows slower with each new lease behind a dead router.
- Leads in the store: a bad sector that recovers; a last group that counts as synced after a write-back error at a start; a split whose truncation fails; a postponed cut of a shared file that may refuse every SOS; an inbox's count that was 3,050 too high after a resume beside a dead sector, once. A full node on btrfs that thinned more than it must, once; five running copies that reported damage, and two followers that lacked messages after a restore, in 104 stories, none of them traced. [Others did not come again](store-leads.md).
- Leads in the clients: an API that refused connections in 1 run of 85, and not in 950 starts since; `/v1/latest` ranking as newest an SOS that a paused relay had held; a lapse that is not told if a full disk has given up its call.
- Leads in calls and notices: a phone with a fast clock that expires orders early while a fast desk's notice is listed; an alert with two VTEC codes that can stand twice if it is read again after an upgrade; a block with no area and its own `expires` that outlives a Cancel which repeats it, with exit code 0; a follower that keeps a claim as lapsed after a fast clock is put right.

## No fix

| limit | reason | test |
| --- | --- | --- |
| A message's only copy is on a disk that is wiped or rolled back. | There is no other place to get it from. | |
| A crash in a hand-over skips a batch, which is reported and stays in history. | At most once forces that choice. | |
| With nothing else to thin, or in the split of a long segment, own messages in a few sectors that have failed for minutes go, unless they have a second copy. | [The alternative is to refuse every SOS](bug-thinning-deletes-unread.md). | `TestKnownBugSplitLosesOwnMessagesInASectorThatFailsForMinutes` |
| After its memory is lost, a node counts as given up what an application has, past the first message that it does not list. | [No id is left to compare](bug-restore-forgets-given-up.md). | `TestKnownBugApplicationThatLacksAnEarlyMessageIsToldOfTooManyOnceTheMemoryIsLost` |
| A retry from a restored disk is handed over again once its id is forgotten. | [A finite disk cannot remember every id](bug-forgotten-twin.md). | `TestKnownBugRetryIsHandedOverAgainOnceItsIDIsForgotten` |
| A full phone gives up others' oldest messages, and one whose own fill it refuses more. Beside a snapshot of hard links it may have room for few. | The disk is finite. | |
| A message whose clock was set back into a forgotten span is not caught up on. A live one is shown and counted, but not handed over. | [It may have been handed over before](bug-clock-set-back-unheard.md). | `TestKnownBugClockThatIsSetBackIsNotCaughtUpOn` |
| "Passed" stays true if the phone that confirmed a message later gives it up. | It was true, and the origin cannot know when that ends. | |
| After a wipe, only a desk can end the calls that the node had made. | Their key is gone. | |
| At an original that was off while its copy called, a script's "resolved" ends that call. | [It is just like a restore in place](bug-off-copy-ends-call.md). | `TestKnownBugOriginalThatWasOffSpeaksForItsCopy` |
| The cursors of an earlier release's messages are not checked. | [Released programs compare those very numbers](bug-bookmarks-and-earlier-releases.md). | `TestACursorIntoAnEarlierReleasesHistoryIsNotChecked` |
| A call that has lost its first message is misdated in CAP, if a program's updates give no `call_s`. | [No message that is left has the date](bug-cap-export-times.md). | `TestAStandInWhoseUpdatesDoNotDateItsCallRefersToItsAlert` |
| A CAP Cancel for one area, under a wholly unlike name and with no geocode or outline to tell, ends the whole order. | [It is just like other words for all the areas](bug-cap-area-spelt-otherwise.md). | `TestAnEndForOneAreaUnderAnUnlikeNameLeavesTheRest` |
| Two places that are each named in one language end together, if they share a geocode or only one has any. | [But for a name, that is a translation](bug-cap-translated-area.md). | `TestAnEndLeavesAnotherPlaceThatIsNamedOnlyInAnotherLanguage` |
| `sos_kept_since` ignores a clock that is far ahead. | [One phone could make all say that they keep nothing](bug-kept-since-too-early.md). | `TestTimeSinceWhichAllIsKeptAllowsForAClockFarAhead` |
| A cut-off group says that it is current. | It cannot know what it has missed. | |
| Keys that a neighbour only names keep a node catching up. | [An honest full relay sends the very same bytes](bug-named-keys.md). | `TestKeyThatANeighbourOnlyNamedDoesNotKeepANodeCatchingUp` |
| Past 256 connections, new readers are closed. | [Any cap has a reader beyond it](bug-crowd-starves-readers.md), and with none an SOS waits. | `TestKnownBugReadersBeyondTheCapAreClosed` |
| A weak, full path can drop its link, which costs a dial. | [Five silent seconds cannot be told from death](bug-links-with-no-fix.md). | |
| A pair can hold two links for a round trip, if its driver changes addresses and gives no caller's beacon. | [That breaks the driver's contract](bug-links-with-no-fix.md). | |
| A flood under many keys pushes out real calls. | Keys are free. | |
| With no token any local user has full power, and guesses from the node's own machine are not limited. | They all share one address, so one guesser could shut out every SOS. | |

## Fixed at f523d34

These were reported at `7fbccfa`, and have no file of their own.

| bug | test |
| --- | --- |
| twice_without_twin | `TestNoForgottenMessagePassesForNew` |
| refused_resume_repeats | script passes; Exclude checks room before it clears |
| burst_refuses_sos, full_phone_refuses_sos, sos_refused_while_thinning | `TestOwnWritesGetTheirRoomDuringACatchUp` |
| thinning_wedges_inbox | `TestMarksThatOutrunThinningWaitForIt` |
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
| cap_cancelled_comes_into_force, cap_split_warning, cap_fast_clock | `TestSequencesComeToTheSameInAnyOrder`, `TestEachCountyHasItsLastWordAndNoOther` |
| cap_retry_leaves_broken_notice | `TestEachCountyHasItsLastWordAndNoOther` (interrupted reads) |
| cap_phone_text, cap_ends_early, cap_memory, the other faults of notices | internal/capxml/bulletin_test.go (`TestReadingTakesLittleMemory` and others), `TestAnUntrustedDesksWithdrawalIsShown` |
| cap_cancel_chain | `TestEachCAPMessageEndsAllBeforeIt` |
| withdrawn_notice_returns (past 40,000 topics it is marked) | `TestANoticeWhoseWithdrawalWasForgottenIsMarked` |
| expired_bury_notice | `TestNothingPushesOutANoticeInForce` |
| feed_after_restore, feed_skips_after_tail_damage | `TestACursorFromAnotherHistoryOrOtherKeysStartsOver`, `TestACursorDoesNotFitItsMessageAtAnotherPlace` |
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
