# 40,000 real processes, with gathering and one admission

## The question

[The last run](full-size-throttled.md) broke Reach and refused 17% of status. Since then [a busy node does less](busy-machines.md), a processor reports room only as the only way, and [all status goes by credit](one-admission.md).
A dozen machines keep every promise with one that is 2.7 times as slow. Does that hold 275 hops across, with the hosts' own draw of slow machines? And does credit refuse anything where the radios have room? A dozen machines have neither that depth nor that lag.

The run is `tidewater`, seed 20273, on 256 machines of 8 cores, one of which loses power at the peak.

## The answer: no

One run of `d0f0ca9b`, by the drill's own judge and table. **It broke Reach 11,588 times, and refused 13.4% of status.** Those breaches that the report lists are status that came late. The other promises held, and every timed message got round.
No second judge read the record. It is another draw of machines: 55 of 256 did not keep up, and two hosts took back half of theirs.

| seconds | limit | `ab5a61ca` | now | must |
| --- | --- | --- | --- | --- |
| SOS to the last phone, p99 | 3.3 | 18.9 | **15.6** | 9 |
| any message, p99 | 3.3 | never | **41.9** | 15 |
| the same, over one phone in a hundred: SOS; any | | 10.3; 28.0 | 10.6; 30.7 | |
| healing, p99 | | 41.6 | **54.0**, and 45.4 for SOS | 40 |
| healing: half, 90%, last | | 38.7, 40.5, never | 51.4, 53.5, 55.1 | |
| CPU for a hand-over at the peak, on the median machine | 46 µs | 116 µs | 96 µs | |

The limit is the fewest hops across the valley on idle radios.

| sent | message | saved | half | 90% | last | long tail |
| --- | --- | --- | --- | --- | --- | --- |
| 30 to 60 s | typical SOS | 0.01 | 1.7 | 3.2 | 4.5 | 1.2 |
| | p99 SOS | 0.08 | 3.1 | 4.9 | 9.8 | 5.6 |
| | typical status | 0.01 | 1.7 | 3.2 | 4.6 | 1.2 |
| | p99 status | 0.09 | 3.0 | 4.9 | 22.8 | 19.2 |
| 60 to 90 s | typical SOS | 0.01 | 2.5 | 5.2 | 10.7 | **5.5** |
| | p99 SOS | 0.46 | 5.2 | 8.6 | 15.8 | **9.2** |
| | typical status | 0.02 | 2.9 | **13.9** | 30.4 | **13.5** |
| | p99 status | 1.27 | 13.5 | 28.7 | 43.0 | **36.2** |

Half and 90% are of the watched phones that had no fault. Each column has its own percentile.

| from 60 to 90 s | median machine | ninth in ten | worst | machine 54 | machine 247 |
| --- | --- | --- | --- | --- | --- |
| cores in programs | 39% | 45% | 58% | | |
| cores in the kernel, which includes sending | 20% | 23% | 26% | | |
| cores taken by the host | 4% | 9% | 51% | 48% | 51% |
| cores idle | 38% | 29% | 8% | 8% | 9% |
| a node waits for a core, summed over its threads | 8% | 18% | 89% | 89% | 87% |
| a node waits for the disk | 0.9% | 1.7% | 10% | 10% | 9.6% |
| µs a hand-over | 96 | 143 | 213 | 184 | 191 |

A node of the median machine waited 21% before, and the machine was 27% idle.

**Why the last were last: two slower machines, and waiting for one of them.** Of the 613 slowest messages, 205 came last to machine 247, 196 to 54, and 212 to 20.
Machine 20 lies behind 54, and its own host took up to 69% while it caught up. The one that lost power was last for none.

## What happened

**One slow machine cut the valley.** Machine 54 was quick at the start, so it got 180 phones, which is the most. They span over 400 m, at 3.7 km from the west end, and a radio reaches 120 m.
So no way went round it. These are hand-overs a second for each phone, on every twelfth machine, when 200 fresh messages a second and the boats' backlog were due:

| | 70 to 85 s | 85 to 95 s | 95 to 115 s |
| --- | --- | --- | --- |
| machines 0 to 48, to the west | 120 to 140 | 75 to 110 | 120 to 220 |
| machine 54 | 120 to 145 | 140 | 110 to 340 |
| the rest, to the east | 260 to 360 | 50 to 260 | 5 to 40 |

- **That is why status was slow to nine phones in ten.** A fifth of the phones lie to the west, and had only what it passed.
- **It is also why healing got worse.** The east had nearly all by 95 s, 35 s after the boats' return. The west finished at 115 s, which is when the boats count as healed.
- **SOS did go first there.** A typical one reached the last phone in 11 s throughout, and a status in 22 to 37 s.

**Status was refused in two waves,** each after about a second's wait. The record does not give a refusal's cause, so the causes below are inferred from the times.

| sent | refused | likely cause |
| --- | --- | --- |
| 71 to 79 s | 418 | Word of late messages, which shrinks the radios' room. No node had logged a room before 78.5 s. It began at the east end, beside machine 247, and never reached the western 9 km. |
| 80 to 90 s | 858, rising to three in four | One phone of machine 247, at 28.5 km, which logged a room of 127 messages a second. It was the only such report of the run. At that rate, and in a mesh of this size, it must have had a bridge. |

So the rule of the only way picked the wrong place. The machine that a fifth of the mesh depended on reported nothing, since none of its links is a bridge. One phone near a far end did report.

## What to try, in this order

1. **Treat a throttled relay that the tree stays on as a narrow place,** as `flow/narrows.go` does for a line, and weigh its report by the phones beyond it. That should keep Reach, but by refusing.
2. **Give such a relay no backlog while its fresh messages are late.** It passed 135 a second of both. How many of those were old was not recorded.
3. **Make a hand-over cheaper again,** which is the only way to refuse nothing. This machine needed 1.5 times its speed for fresh messages alone. [Waves with no price](busy-machines.md#wrong-guesses) are the best lead, and then the searches and Go's monitor.
4. **Record each refusal's cause,** and the place that the room came from.
5. **Trace a slow SOS along the trunk.** Nine phones in ten still have it only after 8.6 s, though the median node waits a third as long for a core. So the must of 9 s needs more than a cure for the tail. Nodes were throttled on 106 machines, most of them 3 to 6 s after the boats' return, so the first credit for backlog may still be too high.

A dozen machines can show the first three, if the slow one spans the valley and has two or three cores.
