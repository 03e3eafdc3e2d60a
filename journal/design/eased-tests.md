# Tests that were eased

A model's audit of `8177236a` found twelve places where a test asked less than it had. A model that had written none of those changes judged each. Four old checks fail, three because the node is worse, and are back as tests of known bugs.

| # | what was eased | verdict | today |
| --- | --- | --- | --- |
| 1 | The outside check excuses `unknown_receipt` once an upgraded folder has lost its keys. | **The node is worse.** Deleting derived files once cost nothing. | [Fixed for later upgrades](../bugs/upgraded-folder-loses-keys.md). The excuse stays, and allows no loss and no repeat of what the application kept. |
| 2 | It deletes a full node's keys only where their logs exist. | As strict. The old fault deleted the index, checkpoint and filters, and spared the memory of what was given up. Keys with no logs are that memory. | Their loss has `TestFullNodeThatLosesItsKeysRepeatsNothingAndCountsWhatIsMissed`. |
| 3 | A full folder keeps the latest 800, for 1,000, and 0.4% of older status, for 3%. | **The node is worse** for status: it holds 86% of that among the latest 1,000. The bounds on files were not judged. | `TestKnownBugFullFolderKeepsLessStatusThanAnEarlierRelease`. The ordinary test also wants each message that the lot drew. |
| 4 | Runaways and modest senders got lower rates. | Restored. | `TestRunawaysShareWhatOthersLeave` runs both sets of rates, the old one in a mesh of a larger capacity. |
| 5 | Admission got shorter delays, and a looser share under turns. | The share and one delay are restored. With the other **the node is worse**: of 11,000 it saves 25 when their time is up, where 2,200 are wanted. | `TestKnownBugBurstThatHasEndedIsRefusedWhileANeighbourTellsOfALongDelay`. |
| 6 | [The store's model](store-model.md) no longer asks five things. | **Not restored.** Two are forced by a failing disk, a draft was never a promised copy, and the count of twins is an open bug. But one excuse hides [a refused SOS](../bugs/unsealed-log-keeps-sos-out.md): without it, 1 life of 200 fails. The excuse for a rewrite of keys was not judged. | That bug is fixed, and its excuse has gone. |
| 7 | A dig's find need not be known at the end. | The old check was wrong for a disk of 100 KB, which must forget keys. But what it guarded, that the find is not taken for new again, had been dropped. | Restored: the node must have the key, or know by its sender's time that it may be a repeat. It must not know that beforehand. |
| 8 | A node behind a silent relay may be catching up for 80 s, for 15. | The old check was wrong: old messages have 60 s to come, so "current" after 15 s with no proof can be false. 80 s was loose, as it takes 62.5 s. | It must be catching up at 59 s, where the old test looked at 5 s, and current by 70 s. That is the 60 s and one call's 10 s. |
| 9 | Two tests of the simulator's disk got lower limits. | As strict. Both need a disk that has given up SOS, which today's policy does only at a lower limit. Their checks are unchanged. | As it was. |
| 10 | Three testers' scripts no longer reached their hazards. | They showed less, and [the last check](last-check.md) now says so. | `TestListedMessagesWhoseDeletionAPowerCutUndoesAreNotHandedOver` puts the deleted files back. `TestFolderWithMoreFilesThanMayBeOpen` fails on a build that closes no file. The unmarked call is fixed: `TestACallThatEndsWithAnExerciseIsExportedAsOne`. |
| 11 | `-short` quarters a flood of replies, and skips a search under spam. | As strict. The check `full` runs both whole. Only the race detector sees less, and it still runs that code. | As it was. |
| 12 | 371 test names of `b099ad5` are gone. | **Matched only in part.** 254 are named in a bug's file, which says what tests that bug today. The other 117 were judged by name alone: most are of the earlier store, admission, tours and CAP matching. | Four are back in today's terms, below. The symbolic link has `TestLogsThatAreSymbolicLinksLoseNoMessage`. |

Those four are `TestRestoreThatCannotBeNotedStillAsksTheApplication`, `TestNodeWithADamagedRecordStartsThoughItCannotNoteThat`, `TestDamagedSOSIsTakenFromItsCopyThoughAReadOrASyncFails` and `TestASecondDesksCloseRevivesNoClaimThatTheFirstEnded`.

**A later excuse.** `listedUnderAForgottenKey` lets the store's model pass one more form of [the forgotten retry](../bugs/forgotten-twin.md). By reading, it is no wider than that bug.
It needs the id to have come before in this history, under a key that was forgotten when the retry came, and the retry's own key never to have come. A repeat of the same bytes, or of an id that the node still knows, fails as before.

**A later limit.** `TestCallsAndActsAreShortOnALink` allows a guest's call 104 bytes, for 87. A model that had not written it judged that **the node is worse** by that much, as the price of [the lock](../bugs/cancel-after-wipe-untold.md).
The call took exactly 104 in 300 runs, so the limit has no slack. A call without the lock leaves no room for one within 87: 12 letters of digest alone are 9 bytes. Package `compact` has no phrase for `lock`, which would save a few bytes, but both ends of a link must have the same phrases. The `device` could itself stand for a public key at no cost, but every guest would then get another name at the upgrade.

## Left to try

No fix was tried for these.

- **Row 3.** Logs have 36% of the room, and SOS 52%. More for status is less for SOS, unless a log need not hold what its copies do.
- **Row 5.** A delay counts twice among few phones, so from 10 s on almost nothing seems to be in time. Counting it once would save more, and risks late messages. It needs the random worlds as its judge.

## Bugs whose tests had gone

New tests in `internal/store` cover 20 bugs' files that named no test or a partial one. The old fixes went with the earlier store, so each test was seen to fail by breaking the part of today's store that does that job.
They found no fault. Of three for CAP, one showed that [an old bug is back](../bugs/cap-general-in-other-language.md).

A second model read three later changes, and found each weaker. `TestHungReadOfTheIndexHoldsNoSOSUp` now misses a stall of 15 to 60 s. `TestStatusTellsOfADamagedTrustList` lets `status` be stale for a while. `TestOwnMessageThatComesBackOnAnErrandIsNoCopy` no longer verifies its message, and now does again. The first now allows 15 s again, and counts a second only once a sound node has saved an SOS too. For the second, `TestTheFirstStatusAfterAnEditTellsOfTheTrustListAsItIs` wants the very first answer right, in virtual time. It failed when `status` was made one look stale.

## After `01c544bf`

A model that wrote none of them read every change to a test, judge, scenario or simulated radio from `01c544bf` to `0eb3a1f2`, and five just before. The verdicts are model-labelled. No judge, scenario or baseline was eased, and no seed was swapped. One limit was widened after its test had failed: the far crowd's, below.

**Made strict again.**

| what | how it was eased | now |
| --- | --- | --- |
| Three [tests of lines](tests-of-luck.md#the-tests-of-lines) that allow late draws | A message that never came in the last 35 s broke only reach, and so passed for late. | A draw that still owes one runs for 120 s more, and it must come. None has a loss. |
| `TestSlowPhoneSaysThatItIsBehind` | Its limits dated from before [its bug](../bugs/node-is-current-for-moment.md) was fixed. | A false "current" on 4 of 16, for 7. None may last over 3 s, where 2 could. |

**Still weaker.**

| what | what it allows |
| --- | --- |
| `TestStatusFromQuietAirDoesNotChokeAFarCrowd` | **It failed, and its limit was changed while [the fault](../bugs/open/far-crowd-is-sometimes-late.md) stayed.** It went from none of 2 to 2 of 12, chosen once those draws had been seen, of which one misses. That is as strict for a mesh that misses on one draw in six or more, and weaker below that. The same world runs, and all must arrive. A first replacement, 3 of 12, was weaker up to 30%. Whether the mesh got worse, or only drew worse, was not measured. |
| The six tests of lines | 2 to 4 misses of 9 or 14, where none of three draws could miss. A thin line's draw that refuses some status is held only to its SOS's p99. Slow phones that keep children, and a refusal before a fast line takes over, are not listed as bugs. |
| `TestPiecesOfOverloadedHubsSaveLittleThatIsLate` | It replaces a known bug's test, and fails without its fix. But a draw may break reach 99 times and count as good, and 2 of 12 may miss the deadline of never-lost. All must arrive. |
| `phone-town`'s known bug | It stops at the first refusal, after about three valleys. So nothing shows that the town can be late, and fewer of its draws are checked for losses. |
| `draws.FirstMiss`, and the spam on a slow radio, under `-short` | The race detector and the 32-bit build see one draw, and none of that spam. The whole search still runs once. |
| The village of `bench/days` | Its phones have had 10 MB, for 8, since [their own messages filled them](matters.md#long-runs). Its only change since is stricter: a newcomer may show no ended call. |

**Sound.**

- `overload` 3 left the sweep for a rate, 4 of 20. That fails a mesh which misses on a fifth 37% of the time, for 20%. At its measured 6 of 96, about one deal in 150 fails it.
- The county's model only gained faults. The test of turns in `signal_test.go` is stricter. The Wi-Fi's and the cut's tests assert what they did.
- The map's test fails without its fix, and shows that a later touch does choose. An alert still moves the map: only the touch is now ignored.
- The drill's pipe to a node holds 256 KB, for 64. Frames reach it when they did, and up to 16 MB already waited behind it. It spares a node some reads, as a socket would, so it is part of any gain in a drill's figures.

**Do the new tests fail without their fixes?** Each up to `8fc45c8d` was run on its commit's parent. Those of fixes failed, where they built. Four passed, which guard what already held or test the lab itself. Those of seven commits wholly or partly need new names, and did not build. One run ran out of time. Later ones were only read.

**A fault that reading found.** A LAN link under light traffic stayed *untried* for ever, so a frozen neighbour was closed after 22.6 s, for 3.7. It was fixed in `f42c2f70`, and has `TestFrozenNeighbourOnAQuietLANIsClosedAsSoonAsOnAnyRadio`. In a link's first 20 s it still takes that long.
A catch-up of 500 messages in the rig took 30 ms on such a link, for 20. Few simulated tests set `Limits.Routed`, and no drill does. The other tests of lines passed once with it set, before that fix.
