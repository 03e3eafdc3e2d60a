# The heavy valley's tail and healing

## The problem

`tidewater-heavy` had a spread p99 of 7.0 s, where 6.3 was wanted, and its boats healed in 40 s, where 32 was wanted.
The tail was put down to radios' queues, and the healing to the backlog's pace. Both guesses were mostly wrong.

The whole valley takes over three core-hours, and was not run for this entry. The trials are on stretches of it, with the towns thinned to 26 to 30
neighbours. Each row is one run of `bench/gap`, in seconds. Commit `d799c169` has the switches.

- *Long* stretches keep only the sends from 47 to 69 s, so they have the first 9 s of the wave, and no heal time.
- *Short* ones keep every send. Their thresholds of size are lowered, so that they have side lanes and count as deep.

## The tail

These are means over status from the outer fifths of 22 km, with 11,042 phones, on seed 2. The boats return at 60 s.

| sent at | lane | hops | radios' queues | spread |
| --- | --- | --- | --- | --- |
| before 58 s | main | 223 | 0.21 | 3.82 |
| 62 to 65 s | side | **308** | 1.03 | 6.05 |
| 65 to 69 s | side | 272 | 0.57 | 5.06 |

SOS took 225 hops from 62 to 65 s. At 15 ms a hop, the side lanes' length cost 1.3 s, which is more than the queues did.
They were long because [the spine](spine.md) charges them 12 hops to share its phones, which have the long links.
It ends once its radios are strained, but that is after status has gone aside, and the lanes then take many heartbeats to move.

| design | p99 | watched p99 | SOS p99 | hops, 62 to 65 s | airtime ratio |
| --- | --- | --- | --- | --- | --- |
| As it was | 6.21 | 6.11 | 4.53 | 308 | 1.309 |
| The spine stays under heavy traffic, and origins near the ends keep their status in the main lane | 6.34 | 6.26 | 4.92 | 277 | 1.282 |
| **The spine charges the side lanes no toll** | 5.16 | 5.01 | 4.78 | 242 | 1.278 |
| Nor does a lane's own trunk | 5.12 | 5.04 | 4.72 | 231 | 1.260 |

The last three rows also have the rule on announcing, below, which explains about 0.03 of their airtime. In the last row, queues took what the shorter ways saved.
On 9 km, keeping the spine by itself took the watched p90 of SOS from 1.78 to 1.61, and that of status from 2.27 to 2.47.

**The choice.** The toll gains ordinary traffic 0.35 s, where only backlog takes the side lanes, so it stays there. It ends when one copy of the fresh traffic takes
5% of a typical radio. That is before status goes aside, at 8.5%, so the lanes have time to move. A load that jumps straight past both still meets long lanes at first.

That gain rests on one pair of runs, in which the toll was off from the start. The shipped threshold has a test, but a pair on a third seed was stopped unfinished.
On 8 km of `tidewater-mixed`, seed 3, the two shipped rules took the p99 from 8.02 to 7.05 s, and that of SOS from 4.24 to **5.14 s**. At the watched phones, SOS went from 2.47 to 2.19 s.

## Healing

On 4 km, with 1,479 phones, seed 1:

| design | heal p99 | spread p99 |
| --- | --- | --- |
| As it was | 37.4 | 2.15 |
| Half as much again for each copy of the backlog, and half the spacing | 37.0 | 2.34 |
| And pull it after 1 s, not 15 | 37.3 | 3.00 |
| And lend idle links' credit under heavy traffic too | 36.4 | 5.34 |

So the common pace is not the limit. The median boat's radio is 75 to 80% busy from 66 to 85 s, and the median resident's about 70%.
Fresh traffic leaves a phone with three copies 9% of its radio for each copy of the backlog, which needs 3.5 s of it.
Such phones, and those behind them, finish only when the fresh traffic ends, 30 s after the return. That is our reading of why every row gives about the same time.

A quarter of the old messages came to a boat twice. It pulled one that waited in its parent's queue, and then pushed it to that parent, which had not said that it had it.
One of the two copies always went. On 3 km, with 961 phones, seed 1:

| design | heal p50 | heal p99 | spread p99 | boats' duplicates of old messages | airtime ratio |
| --- | --- | --- | --- | --- | --- |
| As it was | 35.5 | 37.4 | 1.83 | 26 to 28% | 1.316 |
| **Announce, and do not push, what came from outside its lane** | 34.9 | 36.2 | 1.97 | 10 to 15% | 1.278 |
| That, and a boat that is catching up charges 3 hops | 34.2 | 36.2 | 1.95 | 4 to 7% | 1.279 |
| The first, and announce whenever 8 wait for a link, and pull after 1 s | 34.0 | 35.6 | 2.82 | 2 to 7% | 1.253 |
| And lend credit | 32.3 | 35.2 | 2.65 | 1 to 4% | 1.250 |
| And the boats' toll, and less spacing | 31.9 | 35.0 | 2.92 | 1% | 1.254 |

**The choice** is the first rule alone, and only where status has gone aside. As shipped, on 4 km of seed 2, it took the heal p99 from 37.4 to 36.6 s,
the spread p99 from 1.62 to 1.56 s, and the airtime ratio from 1.304 to 1.263.
`mixed-town`, seed 6301, went from a p99 of 7.59 to 6.99 s, but its SOS from 3.07 to 3.68, and its healing from 37.1 to 38.5.
On that seed, `town-air`, `shelter`, `surge`, `bluetooth`, `village`, `hub`, `phone-sos` and `phone-village` gave the same figures as before.

In the last three rows, seven in ten of a resident's old messages are pulled.
They are about a second slower in the tail, and would pay a round trip at most of 300 hops.

**32 s is missed.** With almost no duplicates and radios 75% busy, the worst boat still takes 35 s. By our sums, the 24 s that seemed possible needs every radio 85% full,
and none with much over two copies.

## The whole valleys

Each is one run of the preset's seed 1. `461b095` also has the changes for [Bluetooth](slow-breaks.md) and [shared air](dearest-air.md).

| valley | commit | spread p99 | SOS p99 | heal p99 | refused |
| --- | --- | --- | --- | --- | --- |
| heavy | `73f749c` | 7.0 | 6.1 | 40 | 0 |
| heavy | `461b095` | 6.84 | 6.26 | 38.2 | 0 |
| mixed | `73f749c` | 17.7 | 6.5 | 37 | 0 |
| mixed | `e8d83fd` | 14.7 | 6.3 | 37.3 | 0 |
| mixed | `461b095` | 19.3 | 6.8 | 36.8 | 9 |

**The stretch's 17% did not carry over, and 6.3 s is missed.** Status is now only 0.6 s behind SOS, which themselves take about that long. One run cannot tell whether
the mixed valley got worse by these rules. If more seeds say so, the rule on the spine's toll should go.

## Wrong guesses

- **That we had reached 29 s.** On the 3 km stretch, four variants healed in 29 to 30 s. But a mesh of under 1,000 phones trusts each phone's fear for its backlog, so
  admission held status back for up to 19 s, and refused 150 to 330 messages. The table's runs count as 40 times their size for that. It does show the price of 29 s.
- **That the far origins were the tail,** and the main lane could take them. Their status gained 0.6 s on average. But the next origins in, on lanes of up to 335 hops, kept the p99 where it was, and SOS paid.
