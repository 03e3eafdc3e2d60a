# Ended bursts, and a delay on a slow radio

## The problem

After [loaded-worlds.md](loaded-worlds.md), about one in 300 of the `overload`, `unequal` and `mixed` worlds still missed. The aim is one in 500.
Plain worlds refused 0.9% of their sends, of 1% allowed, so any more caution had to be paid for.

Traces showed one waste on each side:

- **Plain worlds refuse bursts while the mesh stands idle.** A burst raises the delay for a moment, and the fair rate then takes longer to come back than the burst may wait.
- **Hard worlds ignore a true delay.** It is believed only under traffic of a quarter of the narrowest phone's capacity. On a slow radio, adverts, turns and repairs take so much that little is heard while it is full.

## The method

It is that of loaded-worlds.md: every switch drawn at random in every run, in a throwaway copy, and a term for each world. The worlds have four links or more, from seeds 5,000,001 to 5,004,300.

- *Hard* worlds are the 96 to 147 in which a message had been over 17 or 18 s late, run 24 to 32 times in each of four rounds. Between 5 and 14% of those runs miss.
- *Plain* worlds are the 323 that had refused anything, run five times in each of three rounds. With no switch they refuse about 30 sends each.

One standard error is 0.6 to 1.3 points of misses, 0.12 to 0.2 s of the slowest message, and 1 to 2 refusals. A range is over rounds.

## What each switch gains

| switch | points of misses | slowest message, s | plain refusals | kept |
| --- | --- | --- | --- | --- |
| **A burst that has ended drains at 70% of the mesh** | +0.1 to +0.5 | +0.1 | **−14** | small meshes |
| **16 KB/s of upkeep counts as traffic** | **−1.1 to −4.8** | **−0.5 to −1.3** | +13 to +21 | small meshes |
| **Except at an origin whose burst has ended** | −1.4 | −0.2 | −3 | yes |
| 3 KB/s of upkeep | −0.9 | −0.4 | +9 | no |
| A relay counts three copies, not two | −0.3 to −2.5 | −0.2 to −0.7 | +3 | no; see below |
| `Spare` goes by the gate's delay too | +0.2 to −1.1 | −0.4 to −0.5 | +7 to +12 | no room left |
| `Spare` up to 18 s | +0.1 | −0.6 | +10 | no |
| A shortage goes by the gate's delay too | none | −0.2 | 0 to +5 | no |
| An ended burst gets spare room by the worst hop | +2 to +4.5 | +0.4 to +1.3 | −2 to −5 | no |
| A drain of 120% | +0.9 | +0.3 | −2 | no |

Three copies gained, but with them a Bluetooth relay held status back under steady traffic that left no queue, and two tests said so.
The drain at first emptied the line of a phone that had just lost its links, so it now stops there. The table was measured before that.

No gain could be measured from any of these:

- **Admission:** no spare room while a line grows; `Spare` by the raw worst delay; an alarm from 9 s; belief that rises with the delay; a parted phone remembered for 40 s;
  holding back a phone with no link that hears others, or a piece that waits for its turn; other tests of whether a burst has ended.
- **Slow phones:** waiting for one of a twentieth; fewer links for it; a longer wait, by airtime, before it counts as starved.
- **Dials:** telling a dead phone from a wiped one by when its beacon was heard, and keeping the first of two crossed dials to arrive. See the next table.

To delete "no spare room after turning status away" lost nothing here. It gained 2.3 points before, so it stays.
A smooth change between small and other meshes was left out, since no random world is large enough to measure it.

| seeds 5,001 to 5,024 | neither | when the beacon was heard | first of crossed dials |
| --- | --- | --- | --- |
| `hub`, mean spread p99 | 20.5 ± 0.2 s | 20.9 s | 20.8 s |
| `leipzig`, mean heal p99 | 4.2 ± 0.2 s | 4.2 s | 3.9 s |
| `blackout` 5,001, spread p99 | 7.2 s | 7.1 s | 6.2 s |
| `blackout` 5,002, spread p99 | 6.3 s | 7.7 s | 7.0 s |

## Together

| | before | after |
| --- | --- | --- |
| Misses in the 131 hard worlds of the three families, on six new draws of the radio | 83 of 786 | 60 |
| Their sends refused | 76% | 78% |
| Sends refused in 2,847 other plain worlds (seeds 5,010,001 to 5,014,500), none of which missed | 0.93% | 0.89% |

The hard worlds had been tuned on. Some of them miss on nearly every draw, so a fall of a quarter may not reach one in 500.
`surge` is as it was on seeds 5,001 to 5,003: 59% of sends saved, and an SOS p99 of 1.5 to 1.6 s.
`bluetooth` on those seeds saves 47 to 48% of its status, with an SOS p99 of 3.2 to 4.0 s.

## What still misses

The causes are model-labelled, from traces.

| cause | examples |
| --- | --- |
| A burst of SOS that must cross a phone with an eighth of the others' rate. No refusal helps. | `unequal` 5,000,290 and 5,001,770; `mixed` 5,000,193 and 5,003,199 |
| Pieces save at their own rate while they are apart or between turns, and then join. | `overload` 5,003,708; `mixed` 5,000,317 and 5,002,857 |
| Phones that restart together save without limit until their first link. | `overload` 5,002,126 |
| A slow phone's rate reads half of the truth while its neighbours' is rounded up to what they say, so the mesh does not wait for it. It may then count as starved, and dial in a storm. | `unequal` 5,001,032; `mixed` 5,002,403 |
| A rate reads up to three times too high. | `mixed` 5,000,289 and 5,003,465 |
