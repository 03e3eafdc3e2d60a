# Admit status by what the mesh delivers

This replaces the gate of [first-admission.md](first-admission.md), [signal.md](signal.md) and [ended-bursts.md](ended-bursts.md). A model ran all the trials, in the simulator.
Other parts of the protocol changed between them, so only figures in one row compare. Most are single runs, and an SOS p99 under overload varies by a third between draws.
The *quarter* is `quarter-air-long` at 200 a second, cut to a minute. *Hard worlds* are random ones that some variant had failed.

## The problem

The old gate took its capacity from the node's own radio, and believed a delay only under traffic that could fill that radio. Shared air carries a hundredth of that.
So `shelter` delivered 64%, and `town-air-full` 27%. On phones' Bluetooth it held status for 12 s at radios that were 17% busy.

## The design

Every node hears every message, so it knows what is delivered, and a sketch of 64 sums counts the origins by what they send. [The manual](../../docs/engineer/protocol.md#admission) has the rule.
The hard part is the dead time. Word of a full place takes ten seconds, what is heard can never exceed what fits, and by then thousands of origins have messages waiting.

## Each mechanism switched off by itself

With `bench/ablate`, at `e54e5c9b`. Cells are SOS p99 in seconds, and the share of status saved.

| off | `shelter`, 3 seeds | the quarter, 1 seed |
| --- | --- | --- |
| nothing | 3.5 to 3.8; 20 to 24% | 8.6; 20% |
| `shown`: growth from what is delivered | 2.7 to 3.3; 7 to 10% | |
| `fair-rate`: the count of origins | all break reach; 7 to 13 | |
| `excess` | 3.7 to 4.9; 25 to 30% | |
| `foresight` | 3.5 to 3.8; 21 to 24% | 10.4; 11% |
| `squeeze` | 3.2 to 3.9; 24 to 34% | breaks reach 3 times; 10.2; 17% |
| `wary` | 3.3 to 3.9; 18 to 22% | 9.5; 18% |
| `told-crowding` | | 10.5; 20% |
| `crowd-start` | 3.4 to 4.1; 17 to 24% | |
| `leftovers` | 3.5 to 3.7; 15 to 22% | |

Only `shown`, `fair-rate` and `excess` are clear of the noise there. These gains were measured when each was added:

| change | before | after | cost |
| --- | --- | --- | --- |
| A crowd starts as if all were sending | `town-air-full` breaks reach 78,800 times; SOS 17.9 | kept; 9.7 | `town-air` holds its first status for 12 to 25 s, though it fits |
| Slow growth after a delay | the quarter breaks reach in 3 of 8 runs | 0 of 6 | 9 to 16% saved, from 11 to 17% |
| A runaway keeps its share of what is delivered | hard plain worlds refuse 1,951 | 1,268 | one world of hubs breaks reach twice as often |
| That share is less in a mesh that is in pieces | that world breaks reach 2,516 times in 6 draws | 5 times | plain refusals 1,246 to 2,204 |
| Status stays held until backlog is safe | `bluetooth-boats` 2614 heals in 55, 66 and 77 s | 51, 56 and 52 s | next to no status for 40 s |
| A burst of late messages counts for only a second more than the delay so far | `phone-village` p99, 6 seeds: 8, 30, 5, 11, 14, 7 | 8, 11, 7, 20, 10, 7 | |

## Where it stands

Seeds 7101 to 7103, at `73f749c3`. **`town-air-full` misses its must, and `phone-surge` does on two seeds.** The single seeds on which the former was tuned had flattered it.

| scenario | promises | SOS p99, s | saved |
| --- | --- | --- | --- |
| `town-air-full` | reach broken 7, 174,990 and 0 times | 13.9, 27.5, 9.7 | 17 to 21% of status |
| `shelter` | kept | 3.6, 4.5, 3.3 | 16 to 22% of status |
| `phone-surge` | kept | 8.5, 8.0, 29.0 | 65, 49.5 and 60% of all |

A longer slow start did not help seed 7102.

Fresh random worlds with four or more links, from seed 7101, at `73f749c3` against `1340687`. The whole protocol differs, and not only admission.

| family | worlds | miss a promise, old | new | status refused, old | new |
| --- | --- | --- | --- | --- | --- |
| plain | 268 | 0 | 0 | 664 | 788 |
| overload | 193 | 0 | 1 | 818,047 | 815,244 |
| unequal | 124 | 1 | 3 | 142,137 | 147,935 |

The misses are overload 7280, and unequal 7140 (in both), 7245 and 7258. Of 552 other worlds, which had served for tuning, 2 missed against none, and plain ones refused 1,927 against 1,029.
The [table of capacities](../../docs/engineer/air.md#what-it-carries) is of `e54e5c9b`. Its old baselines ran at `1340687`, which has the protocol of `b099ad5` and the model of shared air.

## Weighing a delay by what a queue does

These trials followed the figures above. Every gate's state was printed every 2 s. They came before the tree was routed round jammed relays.

| scenario | what the trace showed |
| --- | --- |
| `town-air-full` 7102 | A tenth of the phones were 3 to 7 s late for 12 s, which passed for the usual worst among 4,000. Word below that level also moved only with heartbeats. Origins at the crowd's edge sent freely, so 500 origins counted as 50. The town admitted 119 a second, where about 30 fit. |
| `bluetooth` | Foresight and the squeeze made the gate swing every 12 s. It delivered 17 KB/s of status, where about 27 fit. |
| `phone-village`, `phone-town` | While its tree is remade, a town of 2,000 counts itself as 66 to 5,649. A high count then left 64 phantom origins, and a low one let one narrow phone set the rate of all. |

Rows were measured one after another, so each has some of the others in it.

| change | gain | cost |
| --- | --- | --- |
| Phones on dear air tell their delay at full weight | `town-air-full` 7102: reach broken 174,990 times to none, SOS 27.5 to 9.9. 7101: 7 times to none, 13.9 to 11.4. | Status saved 21 to 16%, and 17 to 12% |
| Word of a crowd counts once the node's own air has been somewhat full | 7101: about 45 are saved in the third and fourth seconds, not 146 | `town-air` 7101 saved 86 to 89% |
| A slow start only over the sure load, and not on a phone that has just returned | `town-air` 7101: 86 to 97% saved | none seen |
| The squeeze only on crowded air, or where links take turns | `phone-surge`, 6 seeds: 29 to 33% saved | none seen; with no squeeze at all `shelter`'s SOS go from 3.8 to 4.4 |
| Foresight only where links take turns | `bluetooth` 28 to 32% saved; `shelter`, 6 seeds, 16 to 20% | Probably most of this: with all the changes `surge` saves 64 to 66%, not 57%, but its p99 is 50 to 53 s, not 35 |
| Fewer phantom origins, and lateness that rises a second a second | `phone-village`, 12 seeds: the p99 wait in the gate falls from 4.3 to 3.1 s | Its spread p99 did not move: 8.6 to 8.7 |
| A large mesh remembers its size and depth | `phone-town` 8102 refuses about none, not 83 | none seen |

With all of them `town-air-full` kept every promise on 7101 and 7102, with SOS at 10.7 and 8.3 s. It saved 10.5 and 13.2% of status, so **7101 still misses its 12%**.
In one of seven trial runs of 7101 the tree was remade under load, and a town's air then stayed full for 25 s on SOS alone: SOS p99 28 s. No gate can cure that.

The late random worlds have no common cause. Overload 7280 is a world of hubs, and broke reach on six draws of six before and after, on average 2,350 and 4,550 times.
Unequal 7258 is late on SOS, and 7245 on backlog.

## What failed

- **A soft maximum of the phones' delays over the tree.** It needs no rule by size. But among 80 phones it takes 5.5 s off the one gateway that matters: 26 misses in the hard worlds, against 25 with a plain maximum, and one of them broke reach 13 times as often. It also changed the meaning of a byte that released nodes read.
- **Twice the delay on free air.** `bluetooth` saved 41% of status, as the first gate had. But `surge` broke reach 600,000 times, and `phone-surge` on one seed of eight.
- **An equal share and nothing else.** One of thousands has a fortieth of a message a second. `quarter-air` refused 13% of status, and 2% once a rare sender could save up for one message.
- **Giving spare room to whoever waits.** After a shut period all are waiting: `shelter` saved 132 KB/s where 20 fit, and broke reach 35,000 times. Spare room is now shared by a count of those who may be waiting, which falls slowly.
- **A ceiling learnt from late messages,** as TCP has. Most nodes never saw enough of them, and the origins that did the harm saw fewest. A byte in the advert replaced it.
- **Believing a short delay less.** With the sure rate halved every 6 s, plain worlds refused a seventh less, and that world of hubs broke reach 17 times as often.

## Wrong guesses

- That the first seconds of an overload were the whole trouble. The second swing, 40 s later, was larger.
- That a slow start was useless, since a first form of it gained nothing on the quarter. It began only once the load was over its allowance, which is too late.
- That backlog needed no memory of its own. Its sign vanishes as soon as status is held, and status then rushes back in.
- That any refusal shows a lasting overload. Over HTTP a burst fills the line in a second, and the outside check found that nothing might wait afterwards.
- That one weight for backlog would suit all sizes. A few boats' wild guesses held everyone's status in `mixed-town` for 18 s.

## Taken out again

The weighing of delays in the section above was merged as `dd71c37` and `4dc184a`, and reverted. On seeds 9101 to 9103, which it had not been tuned on, `surge` broke reach in two runs of three (81 and 18,112 pairs), with a p99 of 50 to 55 s.
`town-air-full` broke it in all three, and in one of three on a build that differed by one unrelated rule. It did raise the status that `bluetooth` saves to 33%.
