# One tree or several, and how many children

## The problem

Messages from every origin ride one tree, grown from one root's heartbeat. Two things argued for more.
A path between two phones goes by way of their common ancestor, and the spread's p99 was about twice the
floor. And every message crosses the same trunk, so when the boats come back their stored messages share
those phones' radios with fresh ones. In the first run below, the p99 of messages sent before the return
was 2.53 s, and of those sent after it 3.95 s.

## What was built

Commit `02fcca0`, on top of `9c80d95`, holds every option. It is in the history and changes no file of
the product. With no setting it gave the same spread and airtime records as its parent, byte for byte,
on a valley of 1,000 phones.

| option | setting | how it works |
| --- | --- | --- |
| one tree, two children | none | A third, fourth and fifth child pay 3, 10 and 24 hops, so they leave if they have another parent. |
| three children | `TOLLS="0 1 2 48 160"` | The same tolls begin one child later. |
| unbounded | `TOLLS="0 0 0 0 0"` | Shortest paths from the root. |
| four trees | `TREES=4` | Three more roots, at a sixth, a half and five sixths of the first tree's longest path. Each tree has its own heartbeat, tolls and order of service. An origin takes the nearest root, and the message carries the index. Old messages stay on the first tree. |
| a tree for backlog | `TREES=2 BACKLOG=apart` | Fresh messages ride the first tree, and old ones a second. That pays 3 hops for a phone on the first's trunk (a subtree 6 or more high), and 3 more for a trunk link. Its root is put in the middle. |
| the same, any root | add `PLACED=false` | The second root is wherever the election leaves it. |

Links are still chosen by distance to the first root, but none in another tree's trunk is closed as spare.

## The figures

One simulated run a row, on a 32-core EPYC VM that was busy with other work, which virtual time does not
feel. Interference between links is not modelled. Times are seconds. Spread is to the last of all phones,
and "watched" is to the last of every hundredth. "Before" is the p99 of messages sent before 57 s, ahead
of the boats' return. "Busiest" is one phone's bytes, sent and received. Every run kept every promise.

**A 15 km valley with thinned towns, 8,600 phones, 200 messages a second and the boats' return.** The
floor's p99 is 1.63 s. Nothing was refused.

| seed 3 | p50 | p99 | watched p99 | before | airtime ratio | heal p99 | busiest, MB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| one tree, two children | 2.13 | 3.89 | 3.07 | 2.53 | 1.635 | 10.2 | 21.2 |
| three children | 2.10 | 3.61 | 3.25 | 2.42 | 1.612 | 10.3 | 22.1 |
| unbounded | 2.26 | 5.15 | 5.10 | 2.58 | 1.636 | 11.3 | 28.5 |
| four trees | 2.15 | 3.23 | 3.09 | 2.62 | 1.669 | 10.2 | 16.8 |
| a tree for backlog¹ | 2.01 | 2.82 | 2.58 | 2.48 | 1.637 | 10.2 | 16.8 |
| the same, any root | 1.99 | 2.69 | 2.59 | 2.51 | 1.642 | 10.4 | 16.7 |
| **seed 4** | | | | | | | |
| one tree, two children | 2.15 | 3.30 | 3.13 | 2.63 | 1.649 | 10.2 | 22.2 |
| a tree for backlog | 2.04 | 2.67 | 2.57 | 2.40 | 1.644 | 10.3 | 18.8 |

¹ With the first rule for placing roots, described below, which the commit no longer has.

**The same valley with every body 2 KB**, seed 3. The return overloads it, whatever the tree. Runs that
refuse more carry less, which flatters their times.

| | p50 | p99 | watched p99 | before | airtime ratio | heal p99 | busiest, MB | refused |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| one tree, two children | 4.53 | 18.2 | 17.3 | 2.85 | 1.321 | 33.3 | 61.6 | 311 |
| four trees | 5.29 | 27.0 | 26.5 | 2.94 | 1.294 | 34.1 | 63.6 | 139 |
| a tree for backlog | 4.24 | 13.2 | 7.0 | 5.45 | 1.325 | 31.4 | 57.3 | 258 |

**Fan-out near capacity**, on `floodlight scenario new DIR --phones 1500 --length 4 --bytes 2048 --seed 3`.

| one tree | p50 | p99 | before | airtime ratio | heal p99 | busiest, MB | refused |
| --- | --- | --- | --- | --- | --- | --- | --- |
| two children | 3.62 | 15.2 | 0.88 | 1.247 | 28.7 | 84.5 | 22 |
| three children | 3.99 | 14.2 | 0.84 | 1.244 | 30.9 | 92.3 | 57 |
| unbounded | 3.11 | 13.1 | 2.14 | 1.251 | 27.2 | 98.3 | 610 |

## What failed, and wrong guesses

- **Nearer roots did not shorten paths.** That was the whole case for four trees, and before the return
  they were slightly slower than one. Our reading, not tested, is that a valley is nearly a line, where
  any tree is close to the shortest path in both directions, and that the links were dialled to suit the
  first root anyway. They did share the load, by a fifth at the busiest phone. With 2 KB bodies 43% of
  messages were pulled instead of 29%, and the p99 was the worst of all.
- **Roots that kept moving.** At first a phone took over a tree whenever it stood at the right place and
  the root seemed far away. Distances include tolls and the longest path wanders, so on 1,000 phones the
  three roots changed 16 times, and that run's p99 was 1.53 s against one tree's 0.72 s. Then the label
  recorded the length that its root was chosen for, and the 15 km run placed each root once.
- **The backlog tree's root need not be placed.** The election's root did as well, without that code.

## The choice

**One tree for fresh messages, whatever their origin.** Four gain nothing in ordinary traffic, cost 2% more
airtime, and are slower under overload, though they refuse less.

**A second tree is worth having for backlog.** It took 0.5 s off the watched p99 on both seeds, and 0.6 to
1.2 s off the p99 over all phones, at the same airtime and within 0.3 s of the same heal time. That is most
of what the boats' return cost. It does not cure the overload with 2 KB bodies, and in that run the p99
before the return was worse, 5.45 s against 2.85 s, for a reason that we did not find.

**The soft bound of two children stays.** Unbounded loses clearly: 2 s on the watched p99, and 28 times the
refusals near capacity. Three is close, and one seed cannot separate the two on spread. It is 0.1 s quicker
before the return and uses 1.4% less airtime, but it loads the busiest phone more, and refused 57 messages
to 22.

Not measured: 40,000 phones, eight trees, a round town, a slow radio, and hostile phones against a second
root.

## Afterwards: the second tree did not ship

While this experiment ran, the one-tree scheduler learned to pace backlog better (`backlog.md`), which took
part of the same gain. We then built the backlog tree again on top of it, in about 130 lines, with no index
in the message and active only in deep meshes (commit `bf22d91`). On the thinned valley, seed 11, these are
the 92nd percentile of spread time in the worst second of the boats' return:

| | ordinary bodies | airtime ratio | 2 KB bodies | airtime ratio |
| --- | --- | --- | --- | --- |
| one tree | 2.87 s | 1.664 | 5.29 s | 1.382 |
| with the backlog tree | 2.75 s | 1.712 | 6.54 s and growing | 1.420 |

It bought 4% at the price of 3% more airtime, twice the duplicates during the wave, and a worse result with
large messages, so `e96bf1a` took it out. We never found why the rebuilt version fell short of the
experiment's 2.59 s. Keeping queued pushes when a link left the tree made no difference, and nor did a longer
wait before pulling. The experiment's figure would put `tidewater` at about 1.5 times its floor, so this is
the first thing to try again.

It was tried again, and shipped: see [lanes.md](lanes.md).

## The timeout of the `plumtree` baseline

Plumtree's tree never settles when messages overlap, so many of its hops are pulls. The sooner it pulls,
the faster it is, and the more it sends. Its default is the fastest, which is not to wait. On 1,000 phones along 3 km
at 150 messages a second, at `a1417d6`:

| timeout | none | 10 ms | 100 ms | 300 ms |
| --- | --- | --- | --- | --- |
| spread p99 (s) | 1.18 | 1.26 | 2.11 | 4.00 |
| airtime ratio | 2.44 | 2.37 | 2.06 | 1.99 |

    floodlight scenario new valley --phones 1000 --length 3 --rate 150 --duration 100
    floodlight sim valley --out run --protocol plumtree+10ms
