# Tests that judge the design, and not one seed's luck

## The problem

At `d15e774e`, one unused random draw in `node.New` changed no rule and broke two to four tests. Any change to the mesh deals every simulation a new draw, so nobody could tell a regression from chance. And a test that passed on its one draw hid how often it failed on others.

## What was done

| option | why not, or why |
| --- | --- |
| A stream of random numbers for each part | Done: the tree, membership, gossip and receipts, each seeded by its name. A draw in one no longer moves the others. It is not enough, since any change of timing still deals a new draw. |
| Find new seeds that pass, after each change | That is to run a test until it passes. |
| Wider limits on one draw | Most misses are far from the limit: no status refused, or 19,000. |
| **Safety on every draw, and timing as a rate** | Done, with `internal/support/draws`. |

`SHIFT=n go test -tags full,marks` gives every simulation, and the rigs of the node, the tree, membership and gossip, other draws. It moves the radio's chances and the phones' keys too, and leaves the worlds and their traffic as they are. It found most of the tests below. Unused draws had shown six.

**To choose a limit,** measure the rate, and allow the fewest misses that this rate exceeds in under 1 run of 200. Then take enough draws that a mesh which misses on half of them fails at least as often as it did the old test.
No test can pass reliably at a rate of 1 in 40 and also catch 1 in 15 with a few dozen draws. Where the old test could, it did so by failing good code nearly as often. The last column gives the trade.

## Each replacement

The misses are of `d15e774e`'s mesh, and in brackets of other draws, with a stream for each part. The last column is the chance that the old and the new test fail a mesh that misses on half of its draws, by the binomial law.

| test | before | now, on every draw | now, as a rate | missed | old, new |
| --- | --- | --- | --- | --- | --- |
| `TestRootOnASlowRadioStaysBehindWhenItsPhoneLeaves` | On 3 draws: two runs pick the same root, promises are kept, and the label stays | Promises are kept. The radio is drawn again until the leaver is the root | The label changes: at most 2 of 12 | 0 of 12 (1 of 40) | 88%, 98% |
| `TestHopelesslySlowPhoneGetsSOSAndSaysThatItIsBehind` | On 3 draws: SOS within 20 s, 500 messages, says that it is behind, none refused | It says that it is behind | SOS or the 500 miss on at most 8. Some are refused: at most 8 of 24 | 19 and 16 of 120 (16 and 25 of 208) | 88%, 92% |
| `TestOverloadedWorldsOfTurnsSaveOnlyWhatArrivesInTime` | One draw of four worlds: promises are kept, and some are refused | Some are refused, nothing is worse than late, and all arrive | 20068 is late on at most 16 of 24. Each other world: at most 2 of 8 | 7 of 24, and 1 of 24 (9 of 24, and 1 of 72) | 50%, 86% |
| `TestSlowGatewaysKeepUp` | One draw of three worlds: promises are kept | Nothing is worse than late, and all arrive | Each world is late: at most 1 of 4 | 0 of 3 (1 of about 100) | 50%, 69% |
| Those of `lab/county` that use `onSeeds` | 3 draws: no strays, no call over 600 s, and the test's own check | No strays, and every call is everywhere at the end, which is new | A call over 600 s, or a miss of the check: none of 7. One was allowed at first, which an independent reader found weaker | 3 of 1,932 | |
| `TestGatewaysJoinIslandsThroughEveryFault` | One draw: promises are kept, all arrive, none over 600 s, and the channel rests | Promises are kept, and all arrive | Either of the others: none of 4 | 0 of 4 | |
| `TestFerryWithSevenDependantsAddsLittleToTheWaitOfLiveSOS` | One draw: 45 s | 60 s | Over 45 s: at most 2 of 8 | 0 of 8 (0 of 16, at 30 to 42 s) | 50%, 86% |
| `TestSOSThatFillPhoneBluetoothAreOnTime` | 40 draws: none late | Nothing is worse than late, and all arrive | The mean p99 is at most 11.5 s, which is new. Late: at most 2 of 40 | 0 of 40 (1 of 40, and later 1 of 188, with a mean of 9.4 s) | 100%, 100% |
| `TestBusyForgetfulHubWithFewLinksJoinsABoatAndADesk` | 8 draws: all come in two minutes | All come in 32 | Not in two: at most 2 of 16 | 0 of 16 (4 of 96, and none of about 70 since `42615806`) | 100%, 100% |
| `TestSlowPhoneSaysThatItIsBehind` | One draw: never current while it lacks 1,000, and current in the end | It falls behind, and is current in the end | Such a claim lasts over 3 s on at most 2. It is made at all: at most 7 of 16 | 4 of 16 (2 of 30) | 50%, 60% |
| `TestLongFatPathIsFilled` | 3 draws: promises kept, none refused, p99 of 3 s | Promises kept, none refused | Over 3 s: at most 6 of 20 | 1 of 16 (7 of 72) | 88%, 94% |
| `TestSlowRadiosThatSeeTheSameBeaconsDialDifferentPhones` | 3 draws: one dial, and not to the best phone | One dial | To the best phone: at most 280 of 1,000 | 219 of 1,000 (198 to 248) | 88%, 100% |
| `TestCrowdDoesNotAllCallAPieceThatHasJustFormedInIt` | 3 draws: no call at once | The rig's invariants | It calls: at most 140 of 1,000 | 97 of 1,000 (68 to 101) | 88%, 100% |
| `TestTheLongestPathHasASecondStrand` | One draw at 25 s: reach, copies, and at most 4 phones can stop a message | Reach, copies, and at most 8. It waits until the cluster is wide | Over 4: at most 3 of 8 | 1 of 6 (2 of 30) | 50%, 64% |
| `TestNoLoopAndOneTreeWhateverThePeriods` | 100 draws: no loop, and one tree after 30 s | No loop, and one tree within a further 32 s | Not after 30 s: at most 10 of 1,000 | 2 of 1,000 (16 of 4,800) | 100%, 100% |
| `TestFillingAnEmptyNode` | One draw of six fills: rate, order, no duplicates, never current too soon, and at most 1 status for 4 SOS | The same, but for one duplicate, and 5% and 30 messages of slack in the last | At most 2 of 12 have that duplicate, as 2 fills in about 120 have had. 1 for 4 over all twelve fills together. The limit was within 2% of the mean | 288 under (154 under) | |
| `TestOrphanNeedNotWaitForThePeriod` | One draw | The same, on 100 | | 12 of 100, by a bug | 50%, 100% |

These had no rate to measure, but a set-up that rested on a draw. Their assertions are as they were.

| test | what it rested on | now |
| --- | --- | --- |
| `TestScripts` | Which of two equal clusters wins. It failed on 4 shifts of 60. | Every lot falls to the earlier letter. The expected output is the same. |
| `TestLeavesTakeShortLinksAndTheTrunkLongOnes` | That no newcomer draws a greater label than the root. 15 of 60. | Such a newcomer draws again. |
| `TestBeaconsNameTheirHeartbeatInADeepTreeWithoutLanes` | That the phone knows the depth within 20 s. 5 of 60. | It goes on until the phone knows it, for at most two minutes. |

**`bench/ablate`'s row for `anchor`** rested on luck too. Without it the busy hub misses on 2 draws of 16, against about 1 of 25 with it, and not on half as its test said. The row now has a rig, `TestHubKeepsItsAnchorWhileASlotRotates`. The replaced test would not notice so small a change.

Under `-short`, which the race detector and the 32-bit check use, some of these run too few draws for a rate. They assert safety, and fail if every draw misses.

## Tests of known bugs

Each runs draws until one shows its bug, in batches that grow by half, side by side. Every draw must be safe. The most draws were raised where a miss was likelier than 1 in 10,000, which costs nothing while the bug shows.
`TestKnownBugHopelesslySlowPhoneLacksStatusThatIsSaved` had one draw, and now has up to 40.

**A false loss.** To tell late from lost, a world is run on for five minutes. World 7280's hub crashes for good 4 s before the end, so what was owed beyond it could never come. Now every late phone must first have all that its piece has. Then a phone that went down after the first minute comes back, no later fault strikes, and all must come. One that was down before then stays down, since nothing was owed through it. 
`phone-town` 9 showed another: boats that are late, and then drift off the valley's end. That is no loss if every late phone has all that any phone in its piece has at the end. `TestMessageThatIsCutOffWhileItIsLateIsNotTakenForLost` fails without either rule. World 700044 showed a third, which it now covers too: a phone that is late and is then wiped, so that its old application never gets the message.

## What the draws found

- [An orphan whose way round lay four hops down](../bugs/orphan-asks-in-vain.md) founded a cluster. Fixed.
- [A loop of two parents](../bugs/loop-after-many-labels.md), in one stirred mesh of 25,000. Made rarer.
- Behind a slow relay in a burst, a phone says that it is current while it lacks over 2,000 SOS, on about 1 draw of 30. With over 1,000 lacking, two such claims in some 300 draws lasted over 3 s. [Since fixed](../bugs/node-is-current-for-moment.md).
- World `overload` 20068, which its test held to be on time, is late on over a third of its draws, by up to 777 breaches. Open.
- Beside a hopelessly slow phone, about one draw in eight refuses up to 19,000 status, and about as many leave that phone late with SOS, or without some at the end. Open.
- Behind a busy, forgetful hub with three links, a desk lacked a boat's 6,000 SOS for 13 minutes, and said that it was catching up. For seven of those, the boat had a link to the hub, and another link never changed. They came when the boat's link ended. It is draw 5 of that test, with eight bytes of entropy skipped in `node.New`. Open, and not traced.
- `phone-sos` is late on about one draw in a hundred. Open.
- Word of a cluster's size and depth gains one hop a heartbeat, so a root may learn only after half a minute that it is to have a spine.

## What is left

- Each shift so far has found another test that misses on a few draws in a hundred, so more remain. The long worlds have had the fewest: `town-air-full`, `bluetooth`, the far crowd and `shelter` ran on three deals, and still judge one or two draws each.
- `TestKnownBugTownOnPhoneBluetoothIsLate` needs eight valleys on average, at about 30 s of a core each. A valley that is late on most draws would be cheaper. Valley 9 is a candidate.
- The replacements cost CPU. It was not measured on a quiet machine, and is about five minutes of one core by the draws that were added.

**Three of my limits were wrong,** and other draws showed it. I took the slow phone's rate of late SOS from 40 draws as 1 in 40, and allowed 3 of 24. Over 328 it is 1 in 9, and no lower at `d15e774e`. And I gave the desk at the busy hub seven minutes, and the false claim behind a slow relay 3 s, on every draw: an open bug has no such bound. Measure a rate on several shifts before you set its limit.

**My wrong guess** was that the tests of luck were the long simulations. Half of them are rigs that run in milliseconds, and assert one outcome of a lottery.

## A second look

A model that wrote none of these changes read every change to a test or a judge from `d15e774e` to the commit before this section. The verdicts are model-labelled.

**Still eased.** These rates allow misses that the old tests did not. The old tests passed by their draws, so their limits cannot come back until the bugs are fixed. The table's last column is for a mesh that misses on half of its draws, which flatters the new tests: one that misses on a third fails the slow phone's old test 70% of the time, and its new one 41%.

| test | what it allows | its known bug |
| --- | --- | --- |
| `TestSOSThatFillPhoneBluetoothAreOnTime` | 2 late draws of 40. It was 3, from too few draws. | No test of its own: the first late draw was 156, after some ten minutes of a core. |
| `TestBusyForgetfulHubWithFewLinksJoinsABoatAndADesk` | 2 of 16, by up to half an hour. It was 3. | None. Draw 19 was late before `42615806`, and none of about 70 since, so it may be fixed. If a few hundred agree, allow none. |
| `TestHopelesslySlowPhoneGetsSOSAndSaysThatItIsBehind` | 8 of 24 with refusals. As many could be late until [paths](paths.md) were measured; then none of 300 was, and now 1 may be | `TestKnownBugHopelesslySlowPhoneCanHaveOthersStatusRefused`, new |
| `TestSlowPhoneSaysThatItIsBehind` | A false "current" on 4 of 16, for at most 3 s. It was 7. | [Since fixed](../bugs/node-is-current-for-moment.md) |
| `TestOverloadedWorldsOfTurnsSaveOnlyWhatArrivesInTime` | 20068 late on 16 of 24. Five are now. | `TestKnownBugSomeHardWorldsAreLateOnMostDraws` |
| `TestFillingAnEmptyNode` | A duplicate in 2 fills, and half as many status again in the smallest | None, since no promise is broken. Under `-short` its sum was 16 to 107 under on 12 shifts, so a new deal may fail it once in 60. |

The row for `anchor` in `bench/ablate` is eased too: its rig fakes the node's answer, so it does not check `wiring.Anchor`. The other 191 rows have the same tests, and their marks replace the same expressions or guard statements.

**Made strict again.**

| what | how it was eased | now |
| --- | --- | --- |
| `lengthened` | Phones that were down came back before any loss was judged, which could hide a mesh that never went round them. It also dropped later faults. | It is as it was. They come back in a further run, only if all that is still owed was out of reach. |
| Rates under `-short` | A 32-bit or race build could miss on every draw, and pass. | `draws.Usually` goes on while draws miss. |
| The dead `sent` file | The new test kills one file. With all unreadable, as in the old test, 199 still pile up in a folder of 25 blocks. | The old test is back, as `TestKnownBugFilesOfSendersPileUpWhileNoneCanBeRead`. |
| `FuzzTime`, `TestKeysThatNobodyHoldsDoNotHoldUpAnotherSource` | They went with the earlier link protocols, but today's has both subjects. | Back, the second in today's records. |
| A cut-off desk's join | It looked only after a further follow-up. | It also looks where the old test did. |

**Sound.** The other rates and set-ups. `outOfReach`. The store model's `checkOwed`, which takes only what was told as gone, was fetched again and was never handed over, though it does not demand it. The call model's rule for a reopening. The crew's test that waits for the whole card. The judge and the radio, whose new branches need a line or a packet link. The other deleted tests, which were renamed or needed a peer of an earlier link protocol.

**The act `upgrade`** rightly owes nothing across releases that cannot link. But a folder of `d15e774e` needs no conversion, so only a run from `8177236a` kills a real node while it converts.

## The tests of lines

They were written later, with three draws that all had to pass. Of twelve shifts, 7 broke some of those 23 tests, five in all. A sixth failed in other trials. Three causes are in the product, and are now open bugs: [a path that is overrated](../bugs/open/slow-path-is-overrated.md), twice, and [a full line](../bugs/open/status-is-rarely-late-on-a-full-line.md), which is [mended where it breaks](../bugs/new-link-overrates-its-line.md).
Each old test failed a mesh that misses on half of its draws 88% of the time, and each new one does 91%. **A mesh that misses on a fifth is now caught less often:** 13 to 26% of the time, or 55% where reach may break only twice, against 49%.

| test | on every draw | as a rate | missed |
| --- | --- | --- | --- |
| `TestTwoGroupsThatOneSlowPhoneJoinsKeepEveryPromise`, `TestNarrowLineIsHalfFilledWithStatusThatArrivesInTime` | Nothing is worse than late, and all arrive | Of 14, at most 2 are late, and 4 late or short of what fits | 9 of 216; 1 of 108 |
| `TestStatusIsInTimeAfterAFullNarrowLineHasBroken` | The same | At most 4 of 14 are either, and one is late | none of 192 were late |
| `TestThinLineCarriesSOSAloneAndHoldsBackNoStatus`, by its rate | SOS are in time. All else, if nothing is refused | Some is refused: at most 4 of 14 | 3 of 63 |
| `TestFastLineThatComesLateTakesOverFromANarrowOne` | All but refusals | Some is refused: at most 2 of 9 | 1 of 48 |
| `TestSlowPhonesBecomeLeaves` | Nothing, as before | They have over two children: at most 2 of 9 | 1 of 36 |

**Three shifts still break three tests.** At `fd5294e3`, shift 1 broke none, as far as it ran. None of the three had finished `mesh/node`, `hostile` or `sweep`.

| shift | test | what missed |
| --- | --- | --- |
| 2 | `TestTreeGoesRoundALowBatteryUnlessItIsTheOnlyWay` | 2 of 6 draws, where 1 may |
| 3 | `TestStatusIsRefusedInTimeForAThrottledPhoneThatIsTheOnlyWay` | 2 of 4, where 1 may |
| 3 | `TestTwoGroupsThatOneSlowPhoneJoinsKeepEveryPromise` | On one draw, status had still not all come two minutes after the run's usual end. That is [the overrated radio](../bugs/open/slow-path-is-overrated.md) |
