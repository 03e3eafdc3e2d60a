# Side lanes

## The problem

With every body at 2 KB, status took 12.5 s to cross the valley, on a floor of 3.2 s, and tuning the one tree had gone
flat. We built `bench/gap`, which follows messages hop by hop, to see where the time went. These are means over the
slowest fortieth of messages at `04a729d`, in milliseconds, seed 1. The roofline is the quickest way over any phones in
range, on idle radios, with airtime and mean retries.

| | spread | roofline | hops (least) | radio queues | behind a retry | node queues | waiting to be pulled |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `tidewater-heavy` | 13,100 | 4,210 | 362 (262) | 3,230 | 550 | 1,300 | 2,450 |
| 15 km, 2 KB, no return | 4,200 | 2,050 | 160 (129) | 860 | 190 | 110 | 530 |
| 15 km, 1,000 a second, no return | 4,880 | 1,900 | 162 (132) | 1,140 | 330 | 500 | 480 |
| 15 km, ordinary, no return | 2,720 | 2,000 | 160 (135) | 80 | 140 | 0 | 70 |

Five hops in six were through a phone with three copies, whose radio was 60 to 85% busy. One copy of 2 KB traffic takes
19% of a radio, so the queue at each hop was the tree's shape, and not the load's size.

The trials below use stretches of the valley with the towns thinned to 30 or 40 neighbours: 15 km has 8,800 phones, and
8 km has 3,600. Each row is one run, and runs that should be alike differ by about 0.15 s.

## Options

On 15 km with 2 KB bodies and no return. The first six are from a working copy that was not kept. `6c47e81` has the
later designs behind environment switches: `SIDES` for the number of side lanes, `FS` and `BF` for which of them take fresh
and old messages, and `REPAY`, `TT` and `MT` for the tolls.

| design | spread p99 (s) | radio queues (ms) | pulls (ms) | hops | copies a hand-over |
| --- | --- | --- | --- | --- | --- |
| one tree, three runs | 3.89 to 4.23 | 710 to 930 | 340 to 530 | 151 to 160 | 1.04 to 1.06 |
| one tree, and a second child of the trunk pays 4 hops | 5.36 | 1,040 | 1,010 | 158 | 1.10 |
| the same, with tolls as debts | 5.60 | 1,110 | 1,430 | 161 | 1.14 |
| four equal lanes | 3.91 | 520 | 800 | 161 | 1.04 |
| and a lane pays to share a long path, as a debt | 3.67 | 310 | 630 | 168 | 1.03 |
| and what a changed parent missed is pulled at once | 3.44 | 350 | 230 | 176 | 1.03 |
| a main lane and three side lanes, each with grafts as the main one has | 3.81 | 540 | 200 | 188 | 1.09 |
| grafts only for 70% of a side lane's messages | 3.70 | 480 | 150 | 191 | 1.06 |
| and debts | 3.64 | 440 | 170 | 186 | 1.06 |
| a main lane and four side lanes, with no grafts in those | 3.55 | 390 | 110 | 181 | 1.05 |

At 1,000 ordinary messages a second, four equal lanes took the p99 from 4.93 to 3.61 s.

**A tree for backlog** was the other candidate. On 15 km with ordinary traffic and the boats' return, before credits:

| | p95 before the return (s) | watched p99 (s) | heal p99 (s) | airtime ratio |
| --- | --- | --- | --- | --- |
| one tree, backlog paced | 2.42 | 2.85 | 10.4 | 1.63 |
| four equal lanes for everything | 2.54 | 2.99 | 9.9 | 1.65 |
| one tree for fresh messages, and one for backlog | 2.41 | 2.60 | 10.8 | 1.68 |
| one for fresh messages, and three for backlog, unpaced | 2.41 | 2.65 | 11.1 | 1.69 |

Under heavy traffic it lost. On 8 km, two lanes for status and two for backlog gave a watched p99 of 4.8 s, and three and
one gave 4.3 s. Four shared by both gave 3.2 s, at the same pace and the same heal time.

## The choice

Both together. Equal lanes are 5% slower when the traffic is light, since only one chain of long links is the best. So
the main lane is the tree as it was, and has all fresh messages until one copy of them takes 8.5% of a radio. Four side
lanes keep out of its way. They always have the backlog, and take status when the traffic is heavy. SOS stays on the
shortest way.

- **The origin chooses,** and each link says when the choice changes. A mode set by the root would take 5 s to be known.
- **A message's lane comes from its id,** and not from its origin, so that one busy gateway is spread too.
- **Side lanes are kept up all the time,** because they take several heartbeats to settle. They triple the adverts' bytes, to
  1.3% of airtime, and so only a cluster of 1,500 phones has them.

A link's mean round trip over its least shows its retries and queues. Counting that in a hop's cost took the median on 15 km from
2.21 to 2.16 s and the p99 from 2.88 to 2.85 s, which is within the noise. It is kept for large clusters.

## What failed, and wrong guesses

- **Lower tolls in a small mesh with room to spare.** Over twelve draws of 200 phones the p99 fell from 0.60 to 0.57 s. That was
  too little to risk four-copy phones at the start of a burst.
- **A trunk of two-copy phones in one tree,** again. A flat toll cannot make it: every side phone pays the toll once
  wherever it joins, so joining the trunk directly is always cheapest. Forgetting the toll after a few hops does make
  it, and is slower. Side branches grow long, and all point away from the root. A message that travels toward the root
  passes beside them long before the tree brings it back, so it is pulled, at two duplicates each time.
- **Short side branches,** by making a leaf's hop dearer: 2.67 to 2.98 s against 2.56 s on an idle valley. It hides the
  side phones' true distances, through which the trunk finds its short cuts.
- **A lane with no tolls and no traffic,** to guide the others: 4.68 s against 4.06 s with one lane. The pure shortest-path
  tree was 160 hops across, as long as the tolled one. The links set the hop count, and the tolls hardly do.
- **That changes of parent make the duplicates.** One phone in twelve changed its parent each second. Damping that to one in
  twenty-five took duplicates from 6% to 5%, and the p99 from 4.08 to 4.37 s. What a change costs is the wait for the
  messages that fall between two parents, and pulling those at once was worth more than any toll.
- **A toll on returning boats,** to keep them leaves while they catch up: 6.2 s against 3.9 s on 8 km. They are a fifth
  of the phones along the river, and the others cannot carry their share.

The weight of those round trips was later cut to under a third: see [spine.md](spine.md).
