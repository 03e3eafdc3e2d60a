# The mesh's figures before it measured its medium

These are simulated runs of the protocol that [the price of the air](medium.md) replaced. [Today's](../../docs/engineer/performance.md) are in the manual.

Unless a table says otherwise, runs are of the [reference scenarios](../../docs/engineer/scenarios.md#reference-scenarios) at `9ad6afc`, on seeds from 2,701, which were not tuned on. A preset has the same shape, but its own draw for a seed.

## On shared air

Here phones [take turns on a few channels](../../docs/engineer/air.md), by a model that is good to about a factor of two. **A town on three channels carries about 5 messages a second.** Past what fits, the mesh collapses instead of refusing enough status. Runs are at `d4b9cbd`, on seeds 1 to 3. "Never" means not within the run.

| Preset | Channels | `--rate` | Runs that kept every promise | SOS spread p99 | Sends refused | Idle air load |
| --- | --- | --- | --- | --- | --- | --- |
| `town-air`: 4,000 phones | 3 | 5 | 3 of 3 | 14 to 17 s | none | 94 to 97% |
| one other draw of it | 3 | 50 | 0 of 1; 61% delivered | never | 11% | 94% |
| `quarter-air`: 1,000 phones | 3 | 5 | 3 of 3 | 9 to 13 s | none | 43 to 52% |
| | 3 | 10 | 2 of 3 | 21 to 24 s | none | the same |
| | 3 | 20 | 0 of 3 | 34 to 38 s | under 1% | the same |
| | 1 | 2 | 0 of 3 | 32 to 43 s | none | 100% |
| | 12 | 50 | 3 of 3 | 7 to 9 s | under 1% | 5% |
| `shelter`: 100 nodes on an access point | 1 | 20 | 3 of 3 | 7 to 8 s | 0 to 2% | 33 to 39% |
| | 1 | 50 | 0 of 3 | 20 s | 17 to 20% | the same |

## On phones' Bluetooth

These have the 0.1 Mbit/s [that phones get](../../docs/county/bluetooth.md#what-it-carries). **The mesh carries 2 to 5 messages a second.** Runs are at `d4b9cbd`, on seeds 1 to 3. The presets' bodies average 70 bytes, and the page's about 170, for which each size in `sends.csv` was multiplied by 2.45.

| Preset | Bodies | `--rate` | Runs that kept every promise | SOS spread p99 | Sends refused |
| --- | --- | --- | --- | --- | --- |
| `phone-town`: 2,000 phones | the page's | 2 | 3 of 3 | 11 to 17 s | none |
| | the page's | 5 | 2 of 3 | 20 to 28 s | none |
| | the preset's | 5 | 3 of 3 | 10 to 16 s | none |
| | the preset's | 10 | 0 of 3 | never | 1 to 3% |
| `phone-village`: 200 phones | the page's | 5 | 3 of 3 | 8 to 12 s | 0 to 5% |
| | the page's | 10 | 1 of 3 | 13 to 21 s | 17 to 39% |

With nothing to say, a phone of `phone-night` (seed 1) is woken 6.7 times a second and sends 400 bytes a second, so it never sleeps.

Along a straight road, with a still phone every 12 m and an SOS of 174 bytes every 2 s, spread p99 was 26 s over 12 km. Over 18 km it was 32 s, which broke reach (one run each).

## Tidewater

It has 40,000 phones along 30 km, 200 messages a second, and 3,000 boats that return at once. Every run kept every promise and refused nothing. The [baselines](../../docs/engineer/simulator.md#baselines) share Floodlight's membership and queues.

| | Floodlight, three seeds | Floodlight, seed 2,701 | `plumtree`, the same | `flood`, the same |
| --- | --- | --- | --- | --- |
| **Spread p99** (floor 3.2 to 3.3 s) | **4.6 to 4.7 s** | 4.71 s | 9.82 s | 7.27 s |
| Spread p99, watched | 4.5 to 4.6 s | 4.58 s | 9.53 s | 6.75 s |
| Spread p50 | 3.5 s | 3.52 s | 6.26 s | 3.54 s |
| Airtime ratio | 1.50 to 1.54 | 1.53 | 2.41 | 4.90 |
| Heal p99 | 10.8 to 12.0 s | 10.8 s | 16.4 s | 16.0 s |
| Slots a phone | 10.2 to 10.4 | 10.2 | 10.1 | 10.3 |

A p99 over all phones can be set by one phone that has to dial again, so it varies much more than the watched one. That took it to 5.9 s on one of four other seeds at `8760dc1`, and can still happen.
Signatures, nonces and retries put the least airtime ratio at about 1.31, by calculation.

## Heavier loads

No run refused anything, and all but one kept every promise.

| Scenario | Runs | Spread p99 | Watched | SOS p99 | Heal p99 | Airtime ratio |
| --- | --- | --- | --- | --- | --- | --- |
| `tidewater-heavy`: every body 2 KB | 3 | 7.0 s | 6.7 to 6.9 s | 6.1 to 6.2 s | 38.7 to 39.1 s | 1.23 to 1.26 |
| `tidewater-mixed`: 20, 8 and 2.5 Mbit/s | 3 | 15.7 to 18.9 s | 5.7 to 8.9 s | 6.7 to 7.1 s | 36.8 to 37.2 s | 1.60 to 1.63 |
| `mixed-town`: a tenth of that | 3 | 5.5 to 12.8 s | 2.2 to 2.7 s | 3.0 to 5.2 s | 36.1 to 36.3 s | 1.61 to 1.62 |
| `county`: 100,000 phones, 1,000 a second; floor 4.8 s | 1 | 12.8 s | 9.4 s | 10.3 s | | 1.56 |
| `town` at 1,100 a second | 2 | 2.9 to 3.1 s | 1.9 s | 1.6 to 1.7 s | 43.0 to 48.8 s | 1.47 to 1.48 |
| `town` at 1,300 a second | 3 | 6.4 to 7.3 s | 3.3 to 3.8 s | 2.4 to 2.9 s | 46.9 s, 48.2 s, and **over 65 s** | 1.49 to 1.51 |
| `long-absence`: boats away for four minutes | 3 | 1.8 to 2.6 s | 1.2 to 1.3 s | 1.3 to 1.9 s | 39.3 to 44.2 s | 1.48 to 1.49 |

With the presets' seed 1, which CI runs, spread p99 is 7.2 s for `tidewater-heavy`, which heals in 39.7 s (at `c4ae58b`), and 15.5 s for `tidewater-mixed` (at `878ba9d`).

With 2 KB bodies one copy of the traffic takes 19% of a radio, and the boats bring 18 s more of it. Backlog is paced so that fresh messages stay quick, until it has 20 s to spare. That is why healing takes about 40 s in most rows. Unpaced, a boat that also feeds others would need about 24 s, by calculation, both there and in `long-absence`.

At 1,300 a second one copy takes 29% of a radio, so `town` fills nearly every radio once the boats are back. On seed 2,701 that **broke reach** for four boats that [hung on one of them](../../docs/promises.md#where-physics-ends-reach), which by calculation needs about 50 s at best to take the backlog in and pass it on. With `sim --seed 1` and `2`, they healed in 55 and 59 s.
This plot is of a smaller mesh, at an earlier commit:

![Spread time against offered load](../../docs/images/load.svg)

    go run -C bench/load . -phones 300 -metres 1500 -duration 100 -rates 100,200,400,800,1200 \
        -protocols floodlight,flood,plumtree -out "$PWD/plot"

## Where the time goes

    go run ./bench/gap [-steps 3] run-me

This follows a sample of the messages hop by hop. With `-steps` it also names the phones that were last, and why their links closed. The *roofline* is the quickest way over any phones in range, on idle radios, with airtime and mean retries. Here are its means over the slowest fortieth, on seed 1,701 at `8760dc1`, in milliseconds.

| | `tidewater` | `tidewater-heavy` |
| --- | --- | --- |
| Spread | 5,930 | 7,465 |
| Roofline | 3,718 | 4,183 |
| The same over the links that were up | 4,102 | 4,598 |
| Hops taken, and the roofline's | 292, 255 | 345, 260 |
| Latency and airtime | 3,744 | 4,738 |
| Retries, and waiting behind them | 307 | 713 |
| Radios' queues | 217 | 1,401 |
| Nodes' queues | 0 | 25 |
| Waiting to be pulled | 1,620 | 548 |
| Saving and handing over | 42 | 40 |

It also splits up airtime. For each byte of body in `tidewater`, messages take 1.28 with their signatures and duplicates, retries 0.09, framing 0.06, and announcements, adverts and searches 0.07.

## Smaller scenarios

These are at `8760dc1`, on seeds 2,001 to 2,024, or the first two for `town` and `blackout`. Every run kept every promise.

| Scenario | What it tests | Spread p99: mean (worst) | Heal p99 | Slots a phone |
| --- | --- | --- | --- | --- |
| `village` | 120 phones, a fifth failing | 0.43 (1.9) s | 3.8 s | 11.1 |
| `town` | a tenth of the valley, at the same rate | 1.0 (1.1) s | 6.3 s | 10.4 |
| `blackout` | 70% crash and return at once | 6.1 (6.2) s | 6.2 s | 18.6 |
| `leipzig` | a real network with sole bridges | 3.1 (10.0) s | 4.4 s | 6.8 |
| `one-pair` | full crowds joined by one pair | 0.50 (0.5) s | | 7.1 |
| `flotillas` | 30 full rafts that drift together | 1.7 (3.8) s | | 7.8 |
| `rooftops` | hubs whose slots must take turns | 16.3 (18.8) s | | 22.9 |
| `hub` | one phone that is the only neighbour of 39 | 20.9 (23.0) s | | 126 |

## Hard loads

These offer more than the radios carry, or give them other rates than they state. The `bluetooth` presets have an ideal 1.4 Mbit/s, which phones do not reach.

| Scenario | Runs that kept every promise | SOS p99 | Saved |
| --- | --- | --- | --- |
| `surge`: five times what fits | 5 of 5 | 1.4 to 1.5 s | 59 to 60% of sends |
| `bluetooth`: twice what fits | 5 of 5 | 3.2 to 4.2 s | 39 to 50% of status |
| told five times its rate | 5 of 5 | 4.0 to 5.1 s | 42 to 46% of status |
| told a fifth of it | 5 of 5 | 2.9 to 4.7 s | 31 to 36% of status |
| `bluetooth-boats`; also seed 7,309 | 21 of 21 | 1.9 to 4.0 s, and once 7.4 s | 58 to 66% of sends |
| `town` with `--strangers full:1`, one phone that says the mesh is full (`8760dc1`) | 2 of 2 | 1.0 s | 94 to 95% of sends |

In `surge`, phones that send under 100 statuses had 99.6% or more of them saved (`ef031cd`, seeds 1,801 to 1,805).

`bluetooth-boats` does not always keep reach. On seeds 2,501 to 2,540 and 2,601 to 2,680, at `573e9a3`, 3 of 120 runs healed in 60 to 70 s, where 60 s is allowed. Which seeds miss shifts with any change of timing: 7,309 took 62 s at `d252dcb`. In those that were traced, a group of boats hung on one of them. `journal/design/need.md` has what was tried.
`bluetooth` grown to 3,000 phones also breaks reach for a few (`journal/design/signal.md`).

## Random worlds

    floodlight scenario sweep --from 8000001 --to 8003300 --family all --min-links 4

Each world was run once, at `bedde3d`, the plain ones on seeds 8,100,001 to 8,132,000. Every phone has 4 or more links.

| Family | Worlds | That missed the deadline | Sends refused |
| --- | --- | --- | --- |
| `plain` | 20,096 | 1 | 0.9% |
| `rotation`, `adverts` | 4,198 | 2 | 0.9% |
| `stalls` | 2,077 | 1 | 35% |
| `told` a wrong rate | 2,058 | 3 | 40% |
| hidden `buffers` | 2,090 | 2 | 35% |
| `mixed` | 2,088 | 4 | 63% |
| lasting `overload` | 2,029 | 3 | 65% |
| `unequal` radios | 2,118 | 13 | 47% |

Physics is not known to force any miss. The causes, model-labelled from traces of misses on other seeds, are mostly these:

- A burst of SOS has to cross a phone with an eighth of the others' rate.
- Pieces save too much while they are apart, or between their turns at a hub, and then join. So do phones that restart together, before their first link.
- A phone's rate is measured too low or too high.
- Below 0.1 Mbit/s, word of a delay comes back too late.

In the plain world, 8,100,238, crowds join late. In the hard ones, messages have come up to 100 s late (`journal/bugs/late-worlds.md`).
Where some phone has fewer than 4 links, 35 of 2,008 worlds of all families missed (`8760dc1`, seeds 3,100,001 to 3,100,600).
