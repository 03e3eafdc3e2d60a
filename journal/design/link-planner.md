# One link planner

## The problem

Membership had 13 reasons to dial and 15 to close, in 1,911 lines, and many could be switched off with no test noticing.
It also failed three things that real phones bring. `hub` broke reach on every seed. With changing addresses, 79% of random
worlds broke a promise. And it changed its scan filter at every scan, where Android allows five starts in 30 s.

All figures are from `sim`, and are means of spread p99 unless stated. "Before" is the protocol of `04a729d`. The queues were
replaced during this work, so the figures of one table compare with each other and not with another's. Commits `fb5435d` and `ebb8d31`
have the values and most rules as switches.

## The design

Phones have a value and slots a worth, on one scale, and the node swaps when the gain beats what it has lately spent.
[architecture.md](../../docs/engineer/protocol.md#membership) has the rule. Three things replaced most of the old cases.

- **A beacon says how many phones of other pieces it hears.** That is the number who might call it, so each draws a lot at
  those odds. It replaced witnesses, circles, Bloom filters and the five waits that were built on them.
- **A beacon names its newest message, and has no heartbeat.** Two phones that have reconciled have nothing to exchange until either's mark
  changes. Nothing in a beacon now goes out of date in a second.
- **A dial under way has a worth like any link.** That replaced the hub's queue.

## Hubs

A turn took 2.5 to 3.6 s because the hub held each free slot for the one longest waiter, who called once a second. 12 seeds:

| option | `hub` | failed | `rooftops` |
| --- | --- | --- | --- |
| Before | 45.7 s | 12 | 19.2 s |
| Take a caller unless more wait clearly ahead of it than there are slots ready | 25.6 | 4 | 17.4 |
| The same, counting slots that are being dialled | 26.1 | 4 | 19.0 |
| The first, with hubs slower to call their dependants and firmer with each other | 23.6 | 0 | 16.7 |
| **Take any caller, and give up a new dial for a better claim** | 20.9 | 0 | 16.2 |
| That, with no head start for a piece that has news | 22.6 | 0 | 16.5 |

A queue must choose between idle slots and passing over its head. Giving up a dial loses only the moment that the slot would have stood idle.
Resting for a third of the last wait saves a quarter of the dials. An idle dependant dials about ten times an hour, from 2,000.

## Each mechanism, and what breaks without it

Each row was switched off in turn, and its test then failed. The tests are in `internal/protocol/membership`, and take `-seeds N`.
*Loss* is the measure of [link-storms.md](link-storms.md#method), on its 724 hard worlds unless a shape is named, and is known to about 2%.

| mechanism | without it | test |
| --- | --- | --- |
| A returner dials several at once | Heal p99 in `village` goes from 3.5 to 4.1 s. | `ReturnerDialsSeveralAtOnce` |
| Dials under way cost points | Every slot dials, and nobody can answer. With two slots that was a storm. | `InARushHalfOfTheSlotsStayOpen` |
| Long links, and one short; all short in a town | See [link-choice.md](link-choice.md) and [bytes.md](bytes.md). | `FirstLinkIsLongAndSecondShort`, `LinksInATownAreShort` |
| First links go to a large piece | Boats link to each other: heal p99 in `bluetooth-boats` 52.4 s, not 50.7, and 5 seeds of 32 break reach, not 3. | `ReturnerPrefersTheMeshToOtherReturners` |
| Phones in the latest scan come first | Loss +13% among wanderers. | `PhoneInTheLatestScanIsPreferred` |
| A phone whose link went silent has probably gone | Loss +3%. | `PhoneWhoseLinkWentSilentIsNotDialledUntilItIsHeard` |
| Evicting and swapping cost points | Before swaps had a cost, `town` took 14.3 slots a phone, not 11.3; other values changed too. | `OnlyAThirdLinkMayCostAnotherPhoneOne`, `SoundLinkIsNotGivenUpForASmallGain` |
| A silent link is cheap | A sound link is closed in its place. | `SilentLinkIsReplacedBeforeItCloses` |
| No links for safety under queues | A slow gateway (world 320572) goes from 25.3 to 29.2 s. | `NoLinkForSafetyWhileTheMeshHasQueues` |
| Orphans dial | Loss +2%, which is noise. Spread p99 of three 10 km valleys was 1.7, 2.1 and 5.9 s without it and 1.7, 4.5 and 2.4 with it, so single phones decide, and I could not show that it is useless. | `OrphanDialsTowardTheRoot` |
| An orphan founds a cluster after one missed heartbeat, unless thousands hang on it | `flotillas` 2.00 s, not 1.89. Without the exception one orphan re-rooted a valley. | `double-break` and `OrphanAboveThousandsWaitsLongerToFoundACluster`, in `tree` |
| Short cuts | Longer paths, and no relief for a loaded relay. | `ChildOfAnOverloadedRelayDialsElsewhere` |
| The budget | Dials that fail or gain nothing never stop. | `DialsThatComeToNothingUseUpTheBudget` |
| It spares a lone phone, and a sole way in | Quick dials spent it during an outage, and world 2329 stayed split for 70 s. | `AnOutageDoesNotUseUpTheBudget`, `SoleWayInIsNotHeldBackByTheBudget` |
| Claims in a crowd start small and cost three | `foreign` takes 66 slots a phone, not 40, and `barge-stay` 8.8 s, not 6.2. | `FalseBeaconsCostACrowdFewDials`, `FalseCallersCostACrowdFewLinks` |
| A spent budget still makes room every 3 s | Liars spend a whole crowd's, and a surrounded phone finds no room: `usurp-quit` in `town` 10.5 s, not 3.5, on one seed. | `CrowdWhoseBudgetIsSpentStillMakesRoomNowAndThen` |
| A crowd keeps the link that feeds it | `lure` goes from 5.5 to 6.8 s, on two seeds. | `CrowdKeepsTheLinkThatFeedsIt` |
| Back-off, but not from a full phone that is heard | A dead phone is dialled for ever; or a hub's dependants give up (loss +16%). | `PhoneThatNeverAnswersIsTriedLessAndLess`, `FullPhoneThatNobodyElseHereHearsIsCalledUntilItAnswers` |
| Lots, whose odds rise | A crowd calls every boat; or an overstated count keeps pieces apart. | `CrowdLeavesABoatToCall`, `LotGoesToEveryoneInTheEnd`, `PhoneThatIsCutOffSaysThatManyHearIt` |
| No call to a phone that is not heard, unless it is a hub | With two blind tries, wanderers' loss is 12% higher, and their slots 8%. Or two hubs stay apart for a minute (30796). | `PhoneThatIsNoLongerHeardIsLeftAlone`, `HubGoesOnCallingAnotherThatScansMiss` |
| One link ends the wait of a whole piece | Loss +12% where there are no hubs, give or take 5. | `OneLinkEndsTheWaitOfAWholePiece` |
| A full phone that many could call is seldom called; with a new label it says that many could | A storm: see [link-storms.md](link-storms.md#a-crowd-with-two-slots-each). | `FullPhoneThatManyCouldCallIsSeldomCalled`, `FullPhoneWithANewLabelSaysThatManyHearIt` |
| With two slots, the second is for another piece, and starvation closes neither | The same. | `ChainDoesNotCloseIntoARing`, `StarvedChainStaysWhole`, `TwoSlotCrowdMendsAndCalms` |
| No bridge is cut while a dial is under way, nor soon for a full crowd | Returning boats cut bridges and make false hubs. The two-slot crowd fails on 2% of seeds. | `NoBridgeIsCutWhileADialIsUnderWay`, `NoBridgeIsSoonCutToCallAFullCrowd` |
| A crowd ignores the label that it has just left | With beacons 4 s late, it calls its own members and splits: `one-pair` 13.3 s, not 2.6. | `BeaconsThatLagBehindAMergeAreNotAnotherPiece` |
| A bridge is dialled again at once | `hub` goes from 21.1 to 22.1 s. Loss +10%. | `BridgeIsDialledAgainBeforeAnyBeaconShowsTheSplit` |
| A first cut waits; a full phone is called; not where many could join | `leipzig` 2.3 s, not 1.4. Two full phones wait 18 s. Every cut makes another piece. | `FullPhoneCutsABridgeOnlyForOneThatCannotCall`, `WhereManyCouldJoinTwoPiecesNoBridgeIsCut` |
| A caller is believed in the end | Loss +13%. | `CallerThatScansMissIsBelievedInTheEnd` |
| Turns, and giving up new dials | See above. Loss +12% with no head start for news, and +4% with none for size. | `TurnEndsWhenItsExchangeDoesOrTimeIsUp`, `HubGivesUpANewDialForABetterClaim`, `HubKeepsADialThatIsNearlyDone` |
| Hubs call and keep each other, while some slot rotates | `rooftops` 24.3 s and broken, not 19.0. Loss +13%. Kept always, a chain of hubs never ends a turn. | `HubCallsAnotherAtOnce`, `HubKeepsItsLinkToAnotherWhileASlotRotates` |
| Rest, and nothing to exchange | See above. | `DependantRestsAndCallsOnlyWithSomethingToExchange` |
| Starvation, checked against the disk | See [strangers.md](strangers.md). Unchecked, a wiped phone made 26 dials. | `StarvedPhoneReplacesAllButOneOfItsFalseChildren`, `PhoneIsNotStarved` |
| A starved phone keeps its parent | One in a valley closed its links during a repair upstream, and was cut off for 1.7 s after it. | `StarvedPhoneKeepsItsParent` |
| What a link has brought | Counting any message as a fair share, `drip` took 8.9 s, not 3.3. | `LinkThatWithholdsIsReplaced`, `TrickleFromALinkThatWithholdsIsNoFood` |
| The filter, and the beacon's pace | A lone stranger in a crowd of 200 shows in one scan of eight. | `FilterFindsALoneStrangerAndChangesSeldom`, `FilterInSilenceLetsAMessageShow`, `BeaconChangesEveryFewSecondsUnderTraffic` |
| Ids and proofs | A pair holds two links. | `NeighbourUnderANewAddressIsNeitherDialledNorAccepted`, `ProofsShowUpASecondLink`, `PhoneWithANewAddressKeepsItsPlaceInTheQueue` |
| A byte of the radio's own address | A wiped phone meets the ghost of its old link: 12% of rotating worlds. | `WipedPhoneWaitsForItsGhostToGo` |

## What went

| mechanism | with it, and without |
| --- | --- |
| A second link across a bridge ([sole-links.md](sole-links.md)) | `flotillas` with thinned traffic, 64 seeds: 1.80 and 1.79 s, and at worst 5.8 and 5.1. Before the planner, 1.62 and 5.1. |
| Closing a neighbour that stays out of step | `dangle` 3.7 and 3.3 s. |
| One dial at a time to a piece; not calling a phone that calls; longer odds while labels settle | Within the noise of 432 random worlds. |
| Tolls for passers-by | Three 10 km valleys: 11.3 and 10.8 slots a phone, at the same median spread. `village`, 24 seeds: 11.5 and 10.9 slots, and p99 0.67 and 0.62 s. |
| A free dial after a break; a short link after one; counting callers among the dials under way; refreshing a caller that was refused | Loss within 1.5% for each. Together, `leipzig` 2.41 and 2.16 s (60 seeds), and `village` 0.62 and 0.54. |
| Quicker back-off in a crowd | `mirage` and `bait`: 39 to 40 slots a phone either way. The budget does its job. |
| Blind tries | See above. |
| Sending children away to free a slot, a hub's claim to the root, a short link when all are faint | Not rebuilt, and nothing measured missed them. |

## Wrong guesses

- **That a proof would keep a pair to one link.** It comes a round trip after the second link is up. The id has to be in the beacon, and the radio has to show the caller's.
- **That a budget could be a simple count.** It blocked the joins that it was meant to leave room for, and a liar's bonuses outbid its ceiling.
- **That a phone whose bridge had ended could be believed to be apart until it was linked again.** A phone in a crowd then cut each new link for the
  next caller from the same piece, for 40 s. Only a differing label counts now.
- **That a young label was enough to doubt beacons by.** It slowed true splits (`flotillas` 2.1 s against 1.8), and missed false ones.
  Ignoring the old label everywhere cost `leipzig` 6 s at some breaks, so only crowds do.
- **That the filter could stay on, if one phone in ten set a bit to pass it.** Not built: liars would always set it, and outvote the rest.
- **That holding links between hubs harder would help a saturated hub.** In world 21140 it lengthened the round, and failures went from 11 to 20 of 36.

The first run with invariants checked found a plan closing links while the node walked them.

## First result

Membership has 7 reasons to dial and 8 to close, in about 1,390 lines. These are on seeds that nothing was tuned on, at `7f5e68c` or
`4bbcc6e`. They include that day's queues, whose batching adds about 0.1 s in a small mesh. Each cell is before, then after.

| scenario, seeds | spread p99 (s) | heal p99 (s) | slots a phone |
| --- | --- | --- | --- |
| `hub`, 24 | 45.7 and broken (12 other seeds); 21.6, at worst 24.2 | | 200; 125 |
| `rooftops`, 24 | 20.5 and twice broken; 16.5 | | 31.8; 23.0 |
| `leipzig`, 24 | 2.43; 2.37 | 4.7; 4.4 | 6.5; 6.7 |
| `one-pair`, 24 | 0.47; 0.49 | | 8.9; 8.6 |
| `flotillas`, 24 | 1.77; 1.89 | | 9.5; 8.9 |
| `town`, 2 | 1.03; 0.88 | 7.8; 9.6 | 12.0; 11.4 |
| `blackout`, 2 | 6.24; 5.21 | 4.9; 6.3 | 21.6; 19.4 |

The slower healing is not the planner's. On the old queues an earlier build of it gave 7.8 s in `town` and 4.7 s in `blackout`, and on `tidewater`
seed 1 a spread of 5.9 s against 7.3, healing in 12.6 s against 13.2, and 11.5 slots against 12.9.

Of worlds 100,001 to 132,000, 20,177 give every phone 4 or more links, and **two broke reach**. Both are hubs on radios under
0.4 Mbit/s, and fail as often before as after: 113339 on 1 draw in 12, and 122753 on 10 or 11. Turns of 2 s or 7 s did not help.
With changing addresses none of 2,509 failed, and with late beacons and software filters none of 2,542.

With fewer links, 24 of 1,515 missed the deadline, where before it was about one in 500. That is the price of the survey's going:
a chain of two-slot phones has no other way to tell which link to keep. Eleven of the worst, run on, delivered everything within 142 s.

[link-storms.md](link-storms.md) takes up what this left, and has later figures.

## A ghost that spoke

One world in 17,000 (`mixed` 3003016) had two links for a pair. A phone crashed, was wiped and restarted within 0.2 s, with a new key and address. Its neighbour saw the new beacon,
and 12 ms later the old link's last frame came in. That link had "spoken since the phone appeared", so it was taken for another phone's.

We weighed a grace of a second or two, but a slow radio's queue can hold a frame for longer than any such constant. The link now counts as alive only when it has answered something
that the node sent after it met the phone. Adverts already echo the clock, so that costs no bytes. A phone whose byte only collides waits for one more round of adverts.
