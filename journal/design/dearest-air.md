# Admit status by the price of the dearest air

A model ran these trials, in `sim`, with one run to a cell. "SOS" is the SOS spread p99 in seconds, and "saved" the share of status.
Seeds 1 to 5 served for tuning, and those from 201 did not. Commit `2dfa0f90` has every variant as a switch, and the trace.

## The problem

`town-air-full` must keep every promise, with SOS at 12 s and 12% saved. It did so on one seed of five.
Every phone's gate, price and counters were printed every 2 s, which showed three causes.

- **Nobody heard of the full place.** Its price passed a second within 6 s of the first message. The tree carried only lateness, less the 6 s that some phone among 4,000 always has.
  So the town saved 55 status a second for 16 to 20 s, where 20 to 30 fit.
- **Full air carries less once it has a queue.** In that place a third of the messages came to be pulled, over spare links, which are long. A fifth were duplicates.
  On two seeds it then stayed full for 25 s after all status had stopped, and that was when SOS were slowest.
- **Most pulls were false alarms.** Even at 45 messages a second, six in ten came from phones whose parent seemed to have stopped. One relay that stalls for half a second does that to all below it.

## The design

- **The price goes over the tree,** in quarter seconds, as the greatest on each side of a link. Each step goes at once, unless the neighbour knows of much dearer air.
- **It divides the origins' growth.** They may send twice what was delivered on free air, as much at 1.25 s, and half at 3.75. On crowded air this takes the place of foresight and the squeeze, which shut the gate at every hiccup.
  They grow from at least half of the SOS, so that a pause does not cost 15 s more.
- **A price bears out word of a crowd,** for a phone whose own air has been somewhat full. Origins at the edge had allowed themselves five times the rate of the rest.
- **Backlog's price is not status's.** All of this counts less as more of a phone's messages are old, and not at all from a third. The old rules then hold.
- **A parent may stall for longer** on crowded air: 70 ms for each hop of the tree's depth, up to 2 s.

Where no air has a price, nothing changes. `surge`, `bluetooth`, `village`, `hub`, `phone-sos` and `phone-village` gave the same figures as before on seed 201, with the first build of D below.

## Trials

Cells are SOS and saved. Bold ones broke reach.

| `town-air-full` | seed 1 | 2 | 3 | 5 |
| --- | --- | --- | --- | --- |
| before | 15.2; 14.5% | **17.0; 13.5%** | **18.1; 11.8%** | **17.7; 18.1%** |
| A: the price counts as delay, all take the crowd's rate, and status is pulled later. Small steps go with heartbeats. | | 5.4; 11.2% | 7.8; 9.0% | |
| A, and the tree goes round jams | | 8.3; 6.9% | 5.6; 8.6% | |
| A with every step at once, and half the price as delay | | **15.1; 12.6%** | 11.3; 6.1% | |
| the same with three tenths | | **11.4; 17.3%** | 7.5; 12.5% | |
| B: four tenths, and longer stalls in place of later pulls | | **21.1; 17.7%** | 8.4; 12.0% | 12.4; 21.3% |
| B, and the tree goes round jams | | 13.0; 17.9% | **14.1; 17.9%** | |
| C: the price divides growth, with a floor by the SOS | | 8.7; 14.7% | 9.8; 12.5% | |
| D: C without squeeze or foresight, and with heartbeats in beacons | 10.2; 12.9% | 10.4; 15.9% | 9.9; 15.1% | 9.4; 18.8% |

Runs were too dear to switch each part off alone. Two were seen by themselves in the trace. Longer stalls took pulls and duplicates down by a third to a half at the same load.
Prompt steps took the price that phones believed on idle air from 0.9 s to none.

D cost something elsewhere, which took five more builds. Each row adds to the one above.

| build | `town-air-full`, new seeds: kept; SOS; saved | `town-air`, by seed: SOS; saved | `shelter`: mean SOS; saved |
| --- | --- | --- | --- |
| before | | 201: 6.7; 97%. 202, four draws: 8.2 to 10.2; 97 to 99%. 204: 8.2; 99% | 3.9; 21% (20 seeds) |
| D | | 2: 8.3; 90.7% | |
| the price counts less by the part of messages that are old | 5 of 5; 8.5 to 9.7; 15 to 19% | 2: 9.0; 97%. 201: 8.4; 92% | |
| and not at all from a third | 3 of 3; 7.6 to 9.0; 18 to 20% | 201: 9.7; 96%. **202: 14.1; 82%.** 203: 7.1; 98% | 4.4; 23% (23) |
| stalls by depth, not 2 s for all; foresight and squeeze beside backlog | 3 of 3; 8.9 to 12.0; 13 to 17% | 201: 8.1; 96%. 202: 8.9; 95%. 204: 12.3; 97% | 4.0; 23% (20) |
| no price is told beside backlog, and no stall allowed (`9d2a5919`) | 3 of 3; 8.1 to 10.4; 13 to 21% | **202: 10.1; 79%.** 201, 203 to 205: 6.3 to 8.4; 96 to 99% | 4.0; 22% (18) |
| no heartbeats in beacons (**kept**, `461b095f`) | 5 of 5; 7.1 to 9.8; 13 to 21% | 202, four draws: 6.5 to 8.4; 91 to 97%. 6301: 7.1; 92% | |

So `town-air` refuses 1 to 7 points more of its status, and comes near its bound of 10%. Its seed 6301 broke reach before. One `shelter` seed, 206, misses its 5 s both before (5.3) and after (6.4).
Two seeds of `quarter-air-long`, on the third and fifth of those builds, kept every promise with 18.5 and 17.6 slots a phone.
The draw that `TestFullTownSavesOnlyTheStatusThatItClearsInTime` runs broke reach 307 times before, with SOS at 14.3 s.

## What failed

- **The price as a delay.** Whatever its weight, the gate either shut for one phone's outlier or let a rush through. What a phone hears cannot exceed what fits,
  so an allowance of twice that never seems used up, and the spare room is handed out again and again. In B's seed 2, phones heard 40 status a second while 104 were saved.
  The allowance must fall below what is heard while the price is still moderate. A square root of the price, stopped early, overshot too.
- **Leaving small steps to heartbeats.** Those go up the tree by one hop in 2 to 4 s. The price was 20 s old, and the town's air half idle.
- **Pulling status later by eight times the price.** By itself it left the collapse as it was, with 30 pulls a second at each phone. Few pulls had been waiting on that timer.
- **Going round jams in a shallow tree.** One channel of the three is often full while the others are at 70%, so this should gain. Four runs showed no clear gain, and it took a slot a phone more.
- **Heartbeats in the beacons of a crowded, shallow tree,** which [shape.md](shape.md) had suggested. Both runs of `town-air` that broke reach had them, with about twice as many links made while the boats healed.
  That is too few runs to blame them, but they had shown no gain.
- **The crowd's rate for all, before any air has a price.** `town-air` then began slowly, and saved 91.6%.

## Wrong guesses

- That the pressure byte could carry the price, as in the [reverted weighing](admission.md#taken-out-again). It is read against the size of the tree, and phones put that at 1,000 to 7,000. That was reason enough not to try it again.
- That the queue's order was at fault. Status already goes oldest first, and was 45 s late because the place carried less than it was sent.

## What is left

The goal of 8 s and 20% is not met. Channels are unequal, and twenty of a place's 280 phones take 35 to 45% of its fullest one, mostly on slow links.

**`tidewater-air` still broke reach:** 43,416 times on seed 11001, with an SOS p99 of 19.0 s, healing in 59.2 s and 1.7% of status refused.
Beside backlog the new rules stood aside. In [a long valley](long-valley.md) they no longer do.
