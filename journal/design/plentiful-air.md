# What got worse where air is plentiful

Three figures had got worse since `1340687`, when [admission](admission.md) and [the medium](medium.md) were redesigned. The first is partly mended here.
A model ran the trials, in `sim`. Commit `32cc1e25` has each as a switch, and a trace of every phone's gate.

## Late random worlds

It was no chance. Of 752 `overload` and `unequal` worlds from seed 20001, 7 were late, against 1. In six of the seven, links take turns at hubs or relays.
The trace showed three causes.

- **A delay was forgotten between turns.** It may rise by 2 s a second, and fades by 3 while nothing comes. In `overload` 7280 some messages came over 20 s late, and the median phone's delay was mostly zero.
  The old gate had a slower fade for turns, which the redesign had dropped.
- **Several hubs passed for a whole mesh.** Each counts as 33 phones, and the unheard as at most 64. So from four hubs on, the unheard seemed few, and fell to 2.
- **A phone that had just started had no gate** until its first link. In `overload` 20168, 1.3 MB were saved that way in 2 s, where the gates were sure of 10 KB a second. The old gate had this fault too.

The table has ten late worlds, with four other draws of the radio each. Refusals are over two draws of the 33 plain worlds, of 254, that had refused any.
*Start* and *hubs* mend the last two causes.

| change | late, of 40 | plain refusals |
| --- | --- | --- |
| `1340687` | 8 | 1,077 |
| `04b7b43` | 23 | 723 |
| Start | 22 | |
| A slow fade | 19 | |
| A piece takes only its part of the spare room | 19 | |
| A runaway takes less in a piece | 21 | |
| Late messages count as load | 22 | |
| A memory as long as a round of turns | 23 | |
| No overdraft after a long delay | 24 | |
| Start and hubs | 20 | |
| Those, a slow fade, and less of the spare room | 10 | |
| Those two, a slow fade, and no limit on the rise | 9 | 1,295 |
| And no foresight | 7 | 1,098 |
| **The same, apart from the node's own delay** | 11 | 1,021 |

The last row is kept, though the one above was late less often. The node's own delay also pauses its questions about what has been passed on, which should not wait for a slow fade.
In the other rows, *start* held any phone that heard another. As kept, it ends after 30 s without a link, as the promises say.

Cells are late worlds, and refusals. Only the last row has worlds that served for tuning, three of them.

| worlds | `1340687` | `04b7b43` | now |
| --- | --- | --- | --- |
| 1,040 of hubs or relays: `overload` and `unequal`, seeds 40001 to 45000 | 5; 4,086,081 | 15; 4,070,870 | 5; 4,150,710 |
| 621 of any shape: the same families, seeds 30001 to 30500 | 0; 1,675,003 | 2; 1,647,134 | **3**; 1,655,301 |
| 309 `plain`, of those seeds | 0; 826 | 0; 1,001 | 0; **1,166** |
| The manual's 585, from seed 7101 | 1 | 3 | 3 |

So the gain shows only among worlds of turns, which save 8% fewer messages for it. The one newly late world in the other rows misses by 3 pairs,
and on four other draws was late once, both before and after. `hub` and `rooftops` refuse nothing. `phone-village`, `phone-sos`, `phone-surge` and `phone-return`
give the same figures as before on two or three seeds, and `quarter-air`, `surge` and `bluetooth` on one. `shelter` saves 25% over three seeds, against 24%.

The first row's sweep showed a fourth fault. In `overload` 41370 a phone's turns were shorter than its tick, and it noticed none for 30 s. It then took itself for alone, and saved 201 status at once.
Each link now counts as it comes up, which took that world from 2 late draws of 49 to none. The row had 5 late worlds without that fix too.
The table has the fix, and so has one seed each of the seven small scenarios. All other figures are from before it.

**What is left.** `unequal` 7140 is as late as before, and was at `1340687` too. Its pieces each admit what they can carry, and then merge.
`overload` 7280 is still late on three draws of four, with 48 breaches on average where it had 3,881. `unequal` 7245 and 20001 are on two.
In `unequal` 30457 one slow phone is late on every draw, and on none at `1340687`. That is not traced.

## `bluetooth` saves less

Not mended. A full mesh [carries more when it pulls](overload.md), but pulls only once a link has a second of queue. The new gate takes the slowness of pulling for an overload.
It holds the delay near one second, where about a tenth of the phones pull, and status gets 20 KB/s. In its first overshoot six in ten pulled, and status got 38.

Each cell is one run of seed 1. `surge` saves 57% at `04b7b43`, and keeps reach.

| change | status saved | spread p50, s | SOS p99, s | `surge` |
| --- | --- | --- | --- | --- |
| `1340687` | 41% | 15.5 | 3.5 | |
| `04b7b43` | 26% | 6.7 | 6.0 | |
| Wait longer for the tree, to save duplicates | 23% | 2.5 | 3.0 | |
| Pull sooner: from 0.3 s of queue, and half a radio | 25% | 3.8 | 4.2 | |
| No squeeze | 28% | 6.5 | 6.2 | |
| Both of those | 30% | 9.3 | 4.1 | |
| A phone that pulls has no squeeze, and allows status four times the way's length | 29% | 7.5 | 5.6 | 65%; **reach broken 85 times** |
| That, and pull sooner | 44% | 12.7 | 4.0 | 67%; **reach broken 61 times** |

So the last row wins it all back, and breaks a promise elsewhere. The breaches that were read were of one message, under a second late, though the median took 15 s.
The gate steers by typical lateness, and pulls are shuffled, so the next trial should bound the slowest pull. Allowances between one and four were not tried on `surge`.

## `tidewater-mixed`

No change was found to blame, and the whole valley was not run for this entry. Its p99 was [15.7 to 18.9 s](figures-before-the-medium.md) over three seeds before the redesign,
and seed 1 alone has given [15.5 and 23.3](cost-of-the-fixes.md).

The tail is not the gate's. At `04b7b43` the save p99 is 3.0 s, and the spread p99 is 8.5 s at one phone in a hundred, against 19.3 over all.
In `mixed-town`, seed 1, those two are 2.7 and 13.3 s. There **one resident at 2.5 Mbit/s was the last to get all of the 75 slowest messages.**
So the figure is that of the unluckiest slow phone. Why that one fell behind, and why the valley refuses 9 status, is not traced.

With both rules of [the heavy valley](heavy-valley.md) off, that run of the town took 15.7 s, so they stay.
