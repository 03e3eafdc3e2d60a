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

The town saves half as much again as it must, so a lower `shutAt` on crowded air is the next thing to try. A longer slow start did not help seed 7102.

Fresh random worlds with four or more links, from seed 7101, at `73f749c3` against `1340687`. The whole protocol differs, and not only admission.

| family | worlds | miss a promise, old | new | status refused, old | new |
| --- | --- | --- | --- | --- | --- |
| plain | 268 | 0 | 0 | 664 | 788 |
| overload | 193 | 0 | 1 | 818,047 | 815,244 |
| unequal | 124 | 1 | 3 | 142,137 | 147,935 |

The misses are overload 7280, and unequal 7140 (in both), 7245 and 7258. Of 552 other worlds, which had served for tuning, 2 missed against none, and plain ones refused 1,927 against 1,029.
The [table of capacities](../../docs/engineer/air.md#what-it-carries) is of `e54e5c9b`. Its old baselines ran at `1340687`, which has the protocol of `b099ad5` and the model of shared air.

## What failed

- **A soft maximum of the phones' delays over the tree.** It needs no rule by size. But among 80 phones it takes 5.5 s off the one gateway that matters: 26 misses in the hard worlds, against 25 with a plain maximum, and one of them broke reach 13 times as often. It also changed the meaning of a byte that released nodes read.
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
