# Jams on shared air

Figures are from `sim`, one run a row, so 2 s of SOS or 4 s of healing may be noise. "SOS" is the SOS spread p99, and "heal" the heal time p99.

## The problem

`tidewater-air` broke reach 160,000 to 490,000 times, while a short strip of it kept every promise. The guess was depth: 300 hops, each with a gap.
That was wrong. Before the boats return, a message crosses the whole valley in 6.4 s. After it, the same way takes 20 to 25.

Two limits are near then.

- **A town's air.** From 60 s on, its centre owes every phone 9,600 messages. At the measured 34 ms each, and with 60% of 12 channels left for them, that takes 45 s of the 60 allowed.
  The roofline's 27 ms would take 36. So the backlog may lose only 15 s on its way to all six towns.
- **A relay's radio.** It sends one burst at a time, and waits for the air before each. A burst holds 3 to 4 KB on a long link, and 12 on a short one.
  At 200 messages a second, two long links and two short ones need 70 to 100 bursts a second, so a wait of 10 ms is too much.

A dump of the longest queues showed the second. A few trunk phones in each town had delays of 250 ms or more, while their neighbours had 40.
They took that for the price of the air, and stopped their backlog. All that lay beyond them got almost none for 20 s.

## The design

- **The tree goes round a jam.** A link's delay beyond 50 ms counts in the distance, at 12 ms a hop. That one measure covers too many children, a slow rate and a full channel,
  none of which a node can see. It fades over 30 s, or the tree would go back as soon as it had left. Only trees of 60 hops or more did this, until [the backbone's third round](backbone.md#the-third-round-links-and-channels).
- **Links are shortened before the surge.** Air that is 60% full shows no wait, so such places kept links of 63 m until the boats came. Once a large cluster has given up its side lanes for thrift,
  every node counts six tenths of the worst crowding as its own. The worst alone would let one phone slow down a mesh on free air.
- **No wait that saves nothing.** A link sends as soon as it has a full burst. Beyond six hops, gaps fall with the square of the way still to go, so their sum is bounded.

## Trials

*Town* is the valley from 16.2 to 18.7 km, with 3,530 phones and all the traffic. "Pair" is the median time of an SOS to one phone, from 70 to 80 s.
"Jams" counts trunk phones with over 700 messages queued, every 10 s.

| town | pair | SOS | heal | duplicates | jams |
| --- | --- | --- | --- | --- | --- |
| before | 2.4 | 6.2 | 49.7 | 7.0% | 21 |
| A: early short links, shorter gaps, full bursts, and only full frames while the radio is busy | 1.7 | 4.8 | 52.4 | 3.6% | 26 |
| A, and thrice the fare on a trunk's long links | 1.9 | 5.3 | 49.7 | 3.6% | 69 |
| A, tolls by the children's lengths, and backlog only into an empty radio: **reach broke** | 1.3 | 7.3 | never | 3.7% | 79 |
| A, and going round jams | 1.8 | 6.9 | 49.3 | 3.8% | 7 |
| the same without the rule on full frames (**kept**) | 1.5 | 5.2 | 46.0 | 4.3% | |

*Strip* is 8.5 to 18.2 km and 240 m wide, with 6,241 phones. It breaks reach as the valley does, for an eighth of the CPU.

| strip | breaches of reach | SOS | heal |
| --- | --- | --- | --- |
| before | 72,109 | 11.7 | 61.3 |
| shorter gaps alone | 0 | 11.5 | 58.3 |
| all three (**kept**) | 0 | 8.9 | 54.7 |
| all three, and backlog held to 100 KB/s | 2,559 | 10.3 | 60.6 |
| all three, a radio's own queue counted as wait, and five times the room for backlog | 0 | 9.1 | 54.4 |

The last row could feed itself on free air, and gained nothing. Early short links by themselves, on a shorter strip, took the busiest air before the surge from 62% to 41%, and SOS from 7.5 to 6.5.

| the whole valley | breaches of reach | SOS | heal | refused |
| --- | --- | --- | --- | --- |
| seed 1, before | 161,580 | 19.6 | 60.0 | 318 |
| seed 1, A and going round jams, with nine tenths of the worst crowding | 0 | 19.7 | 55.4 | 462 |
| seed 7101, all three, with six tenths | **81,179** | 18.4 | 59.2 | 679 |
| the same with three quarters, and backlog that doubles its air in 5.5 s, not 8 (not kept) | **93,231** | 20.2 | 57.6 | 1,005 |

## Costs

- The whole tree reshapes when it hears of full air. For 20 s the slowest messages take 10 to 18 s, not 6.5, with their wait for admission.
- Going round jams takes dials: 1.3 more slots a phone in `quarter-air-long`, also when small subtrees ignored jams. Hence the bound of 60 hops.
- `shelter` saves 16 to 19% of its status, not 21 to 24%. Its SOS are 0.4 s sooner.
- One draw in three of `quarter-air-long` took 22.8 slots, and one of `town-air-full` broke reach 4 times. Neither was traced.
- `town` gives the same figures as before, and `mixed-town` no worse ones.

## What is left

The margin is a few seconds, and some draws have none. Status that waited at its origin is let in from 90 to 115 s, just when the backlog needs the air, and it goes first although it has more time to spare.
[long-valley.md](long-valley.md) takes that up.
