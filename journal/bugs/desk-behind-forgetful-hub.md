# A desk behind a forgetful hub lacked thousands, and said that it was current

**Found by** a model tester, as a lead. In the simulator, with 16 dependants, a new desk ended without 2,100 to 3,700 of a boat's 6,000 SOS on 4 seeds of 8. If the boat came last, the desk lacked most of them on all 8.

**Cause.** A search beyond a forgetful phone reaches only the phones that it is linked to just then. At a hub the boat was waiting for its turn, and had no reason to call.

**Fix.** A forgetful hub keeps the link of the neighbour with room that knows of the most messages, which its asks show (`node/archive.go`). Every other searches that one in its own turn.
A link that brings old messages is kept for 15 s too, so that the archive searches it, and the hub then calls the rest. A dependant whose turn ends before its search calls again, and is not current if that search had found any.
Both cases now end whole on 14 seeds of 14.

| option | result |
| --- | --- |
| A round of turns for each desk | On paper only. The turns grow with the square of the desks. |
| Hold each turn until the archive has searched it | On paper only. Each turn takes half as long again, and an archive of an earlier release would hold each for 3.5 s. |
| Keep the archive's link however busy the hub is | A live SOS took 35 s, with 4 slots and 24 dependants. So under live traffic a link is kept only while at most five phones wait for each other slot. |

**Tests.** `TestNewDeskBehindAForgetfulHubGetsWhatAnotherDependantHas` and `TestLateBoatsOldSOSCrossAForgetfulHub`.

**Cost.** One slot of a forgetful hub, and at times two. With 4 slots and 16 dependants, the median spread of a live SOS went from 9 or 10 s to 11 or 12 s.

## Busy hubs and several boats

A hub that was too busy to keep a link had the bug still: a desk toured the phones that happened to be linked, found nothing, and said that it was current.
A model tester found it worse with more. Twelve desks take turns at a hub of cap 4, and three boats bring 12,000 old SOS. After three minutes every desk lacked 1,900 or more, and some said that they were current.
To keep also any link that knows of far fewer messages than the archive was no better.

**The wrong answer.** Nothing told a desk that the phone which mattered was not linked. Now each dependant with room shows the hub a tally of its keys in the hidden time, and the hub shows the fullest to the others (`node/tally.go`).
One that has no more keys there, and not the same ones, certainly lacks some, so the test raises no false alarm. The hub's own counts could not do that: they are taken before a catch-up, and are off by hundreds.

**The lateness** had five causes, from a model's trace. The lead that a busy hub never starts its recall was not among them. Each row adds to those above it. The figures are for 4 to 6 seeds, two minutes after the boats came.

| change | twelve desks | one desk at a busy hub |
| --- | --- | --- |
| tallies alone | the worst lacks over 10,000 | whole on 1 seed of 4 |
| A turn lasts while a phone that trails can search the fullest, or is being sent what it asked for. It had ended as soon as the two were level. | 5,200 to 8,900 | 2 of 4 |
| A tour has a range listed once it lacks an eighth of it. Boats' keys are interleaved, so it had split ranges down to two keys, and found only 1,000 a second. | whole in 68 to 115 s | 1 of 4 |
| A tour notices in half a second that a turn's end has lost its question. It had waited 10 s. | no clear change | 2 of 4 |
| A busy hub keeps its archive for 30 s after any phone has needed it. | | whole in 17 to 51 s |
| The second kept link is one that brings the archive something. Any that served an errand had stayed. | whole in 71 to 101 s | |

A desk with everything then said `catching_up` for up to 105 s more, since each turn ended before its last tour. It now holds its turn for that tour, which leaves 15 to 26 s.

At first a desk went by a tally even after its relay had stopped hiding anything, and so had stopped telling it of changes. I found that by reading.

**Tests.** `TestNewDeskBehindABusyForgetfulHubIsNotCurrentTooSoon`, `TestManyDesksBehindAForgetfulHubGetWhatSeveralBoatsBring`, and `node/tally_test.go`.

**Cost.** One new flow record, which earlier releases ignore. While a desk catches up at a busy hub of 4 slots and 24 dependants, the p99 spread of live status is 17 to 23 s, from about 17, and in one run of ten it was 31 s, which misses the deadline.
A neighbour that shows a false tally keeps the hub's desks `catching_up` while it is in range, as [named keys](named-keys.md) do.

**Left over.** The twelve desks are whole after 71 to 109 s, where 60 are promised. `TestKnownBugManyDesksBehindAForgetfulHubAreLate` shows that. A boat that knows of fewer keys than the desks does not make them trail until it has caught up itself, or the archive has searched it.
A desk learns of a boat only at its own next turn, as of any message. A desk that is itself short of room, or runs an earlier release, shows no tally.
