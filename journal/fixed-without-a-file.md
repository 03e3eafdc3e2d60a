# Fixed bugs that have no file, or an outdated one

## Gone with a design

These were open at `b099ad5`. Their own files in [bugs/](bugs) still describe the old design.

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
| gaps too wide; split rows; false ends; "in range, but not linked" | `TestEveryRowOfASparseValleyMatchesItsPositionsAndRawRecord` (three valleys), `TestRowsFollowClusters`, `TestMapKeepsTheMainClusterWhenAnotherOutgrowsIt` |
| Show draws a frame from before the cut; long links not mentioned | `TestShowDrawsTheCutInALongRun` |
| inbox_stuck | `TestInboxGoesOnAfterARestoreOfASmallFolder` |
| follow_misses_restore, follow_dies_in_backlog | `TestFollowersGoOnAfterARestartInTheirFirstReading` |
| Objective-C memory, Swift's failed send | mobile/bind_test.go (reads generated code; not run on Apple) |
| residents share one token | `TestEachRoleReachesOnlyItsOwnPaths` |
