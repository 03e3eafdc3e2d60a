# The mesh's shape where the medium is scarce

## The problem

The tree counted hops, so it took long links. On shared air a byte at the edge of range takes ten times the air that it does nearby.
Below, *air* is the tree's cost at the busiest post, counted in links at the edge of range. In `quarter-air` it was 175, and links of under 23 m would give 28.
But a tree of only those is 1,850 hops deep in `tidewater`. And few drivers can read a link's signal: a scan gives a reading with 6 dB of noise, for 24 phones of 300.

On phones' Bluetooth the radio is what runs short. A relay with three copies of `phone-sos` is 74% busy, so any repair that costs copies fills it.

## The design

- **A fare.** A link's air is spent once, and the hops that it saves count for every phone below it. So its fare is divided by the size of the subtree.
  A small part is not, and grows with the square of the length, which keeps the trunk off the edge of range. All of it is scaled by the measured crowding, so free air has none.
- **Lengths come from scans.** Both ends pool their readings, and one strong reading counts as luck. In a crowd scans stay open longer, and the passive view keeps near phones.
- **A still tree.** A move must pay for its duplicates, and a new label is given time to come by the tree's own links.
- **Few copies.** There are no side lanes when a quarter of the phones cannot afford them. On a busy slow radio an orphan pulls, and new links go to leaves.

## Shared air

Each part off by itself, on seed 1 of `quarter-air`, from 30 to 120 s. One run each, so a few seconds of p99 are noise.

| without | air | moves a phone a second | p99 (s) | heal (s) | refused | slots |
| --- | --- | --- | --- | --- | --- | --- |
| nothing | 39 | 0.019 | 19.9 | 43 | 0 | 13.8 |
| fares: reach broke 236,801 times | 118 | 0.010 | 40.0 | never | 690 | 12.1 |
| a price on a move | 37 | 0.042 | 24.9 | 41 | 0 | 15.2 |
| a price on long spare links, whose air then trebles | 43 | 0.021 | 25.6 | 53 | 46 | 13.1 |
| waiting for the tree to rest before a short cut, and counting the links at hand | 40 | 0.025 | 20.9 | 46 | 1 | 15.8 |
| pooled readings | 41 | 0.027 | 18.8 | 43 | 2 | 15.3 |

The steps from the first version, on two draws of `quarter-air`, from 65 to 120 s. *Movers* is the part of the air that moving phones' links take beyond the least.

| | air | movers | longest path (hops) | p99 (s) | SOS p99 (s) | slots |
| --- | --- | --- | --- | --- | --- | --- |
| fare of 150 hops, readings fade in 15 s | 49.0 | 12.4 | 32 | 29.3 | 9.1 | 12.8 |
| and a fare and a fifth of the tolls on the trunk | 47.5 | 12.1 | 40 | 26.6 | 8.0 | 13.2 |
| and open scans, and near phones kept | 42.6 | 7.6 | 37 | 23.2 | 7.6 | 13.6 |
| and a fare of 300, readings fade in 8 s (**kept**) | 41.2 | 6.0 | 37 | 19.9 | 7.6 | 13.9 |
| the second row, with `link_signal` | 39.7 | 4.9 | 39 | 24.1 | 7.7 | 12.6 |
| the second row, with dials dearer on full air | 48.3 | 12.9 | 38 | 25.5 | 7.5 | 12.9 |
| the second row, keeping long spare links | 50.8 | 12.8 | 37 | 25.8 | 9.4 | 11.9 |

Over the five minutes of `quarter-air-long`, that took 22.6 slots a phone. A leaf on full air now dials only to gain 25 hops of fare or more, which gave 18.7.
It costs 6% more air while the boats of `quarter-air` heal, and 4 s of their heal time. To dial for no fourth link gave 20.3.

**`link_signal`** was tried by pooling each frame's reading with the scans'. It saves a sixth of the air beside the second row, but scans alone come within 4% of that. So the node does not read it.

The trunk's fare and tolls matter more in a long valley. On a strip of `tidewater-air`, 3.6 km by 240 m with 2,621 phones, they took the air from 68 to 60, and breaches of reach from 79,249 to 461 (one run each).
Without tolls the trunk's phones had five copies each.

**The whole `tidewater-air` misses,** in its one run (seed 1, before the two changes to dials, and before later ones to admission and backlog). Reach broke 40,038 times and never-lost 448, in 457 million hand-overs.
SOS p99 was 20.8 s, the slowest spread 41 s, 3.8% of status was refused, and a phone took 16.6 slots. The busiest post's air fell from 163 to about 60, on a floor of 39, and the longest path was 310 to 480 hops. The strip has since kept every promise, in two runs.

That run also showed 30,000 `short_cut` dials in 10 s. A beacon named its heartbeat only where there were side lanes, so once those had gone, each change of distance upstream looked like a short cut.
It now does in any tree 60 hops deep. With that bound at 30, `town-air` lost its two bursts of such dials, and took 14.4 slots for 15.3. The whole valley was not run again.

## Slow radios

Means of seven draws of `phone-sos`. One draw's p99 varies from 9 to 40 s, by what happens to a few phones at the fringe, so only the medians and the counts can be trusted.

| | p50 (s) | duplicates | `join` dials a phone | draws that broke reach |
| --- | --- | --- | --- | --- |
| none of these | 6.7 | 5.3% | 1.31 | 2 |
| a label comes by the tree | 6.9 | 4.1% | 1.18 | 4 |
| an orphan pulls | 7.6 | 6.7% | 1.32 | 3 |
| a crowd counts a new piece's rivals itself | 6.8 | 5.4% | 1.24 | 2 |
| all three | 6.0 | 4.6% | 1.18 | 2 |
| and links to leaves | 6.2 | 4.6% | 1.18 | 3 |

So in calm runs they gain little. They were made for storms. Honest SOS were then taken for spam after a split, which cut parents off, and pulls made grafts. On six such draws:

| in a storm | p50 (s) | `join` dials a phone | breaches of reach |
| --- | --- | --- | --- |
| neither | 14.5 | 3.1 | 27,829 |
| a label comes by the tree | 8.5 | 1.5 | 10 |
| an orphan pulls | 13.1 | 2.2 | 12,638 |
| both | 8.5 | 1.5 | 0 |

In other storms, counting rivals saved about a third of the `join` dials. Links to leaves took the duplicates of `phone-town` from 5% to 3%, and its p50 from 9.9 to 8.6 s (one run).
A longer wait before a node counts as starved saved 0.1 to 0.2 dials a phone there.
Without a price on a move, its phones move 2.7 times as often, and without a period's grace for a late heartbeat, 1.7 times. With side lanes, duplicates rise from 4% to 6%. None of the three changed p99 beyond noise.

## What failed

| trial | result |
| --- | --- |
| A toll on the second child, to make chains of two copies | Relays of three copies went from 33% of phones to 30%, since each leaf needs a branching somewhere. Moves and dials rose, and the p50 of `phone-town` went from 8.6 to 15.9 s. |
| A toll that follows the radio's use | No gain on seven new draws, after a promising first seven. |
| Three links a phone on slow radios | Orphans' dials rose by three quarters, and p50 from 8.8 to 9.5 s. |
| Short links on slow radios, for fewer retries and breaks | p50 rose from 6.0 to 9.2 s, with more splits. |
| One more link for a phone that keeps losing them | A sixth less time with no live link, for 3.6 slots, and no better tail. |
| No call to a piece that a neighbour has joined | It saved dials only in storms. |

## Wrong guesses

- **That three copies set the tail of `phone-town`.** Its relays are 43% busy, and 98% of phones have an SOS in 7 s. The tail is a dozen boats that drift off the valley's end, and catch up over one link.
- **That open scans and a short memory gained nothing.** That trial ended before the boats came.
- **That late heartbeats caused the storms.** A count of the cause of each move showed 19 late ones, and 434 parents taken for spammers.
