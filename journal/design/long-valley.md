# Backlog on a long way through crowds

A model ran these trials, in `sim`, with one run to a row. "SOS" is the SOS spread p99 and "heal" the heal time p99, in seconds.
So 2 s of SOS or 4 s of healing may be noise. Seed 11001 served for tuning. Commit `12e39575` has the switches, the trace, and the stand-ins in `bench/valley`.

## The problem

`tidewater-air` broke reach 43,416 times on seed 11001. A run takes 90 core-minutes, so it was cut down to the towns' centres at full density, one thinned road, and every send.

- *Long* has all 30 km and six towns in 8,250 phones, and takes 16 core-minutes. It fails worse than the valley, since its one road sometimes splits.
- *Short* has three towns in 4,289 phones, and takes 7. It keeps reach, so only its heal time tells.

In *long*, every late hand-over at a watched phone was a status. Of those, 87% were the boats' backlog, and 99% were in the last quarter of the valley.
A town's centre carries about 200 messages a second, and the trace of every queue showed three causes.

- **Status took the air.** Beside backlog the origins ignored the price, and grew to 120 to 150 a second. Backlog was left 40 to 50, and needs 60.
  In one town it makes that up afterwards. Here it must then still cross the other towns, one after another.
- **A town paced its trunk like a branch.** Backlog had only twice a leaf's room there, and a link's own delay could cut that 43-fold. One phone held up half the valley for 31 s.
- **The trunk breaks every few seconds,** since it has 400 links. Shared air had no pulses, so each break gathered 4 to 5 s of messages.

## The design

- **Origins heed the price beside backlog,** in a crowded mesh that is 60 hops deep or more. A phone tells less of its price once over half of its messages are old, since to hold status would then gain it little.
- **A trunk's price for backlog is divided by its hops,** beyond 12. Few links are such, so this costs a town little air.
- **That mesh's trunk has pulses under traffic,** on links with 25 hops or more below them. Those are seldom idle anyway.

## Trials

| *short* | SOS | heal | status refused |
| --- | --- | --- | --- |
| before | 9.3 | 49.3 | 0.8% |
| the trunk's room by the square of its hops, alone | 9.6 | 47.7 | 1.4% |
| pulses alone | 8.7 | 51.3 | 0.7% |
| both | 8.7 | 47.2 | 1.7% |
| both, and backlog paced as status in its last 30 s | 10.6 | 46.5 | 4.4% |
| both, and three times the price beside backlog | 8.3 | 39.9 | 11% |
| both, and seven times | 7.8 | 35.6 | 20% |
| the same, and origins grow from the backlog delivered too | 8.9 | 47.9 | 4.5% |

| *long* | breaches of reach | SOS | heal | status refused |
| --- | --- | --- | --- | --- |
| before | 1,821,533 | 25.1 | never | 2.3% |
| the square, and three times the price | 0 | 20.2 | 45.3 | 20% |
| that, and pulses | 0 | 19.9 | 45.2 | 13% |
| the cube, and pulses | 0 | 14.6 | 56.9 | 3.1% |

Pulses show best before the boats return. In *long*, the median SOS of 55 to 60 s reached the last watched phone in 5.6 s with them, and in 9.3 without. They cost about 0.6 slots a phone.

| the whole valley | seed | breaches of reach | SOS | heal | status refused |
| --- | --- | --- | --- | --- | --- |
| before | 11001 | 43,416 | 19.0 | 59.2 | 1.7% |
| the cube, pulses, and 1.3 times the price | 11001 | 0 | 15.7 | 49.1 | 8.9% |
| up to 1.7 times, and less where most is backlog (`1dc21c83`) | 12001 | 0 | 16.3 | 49.9 | 8.2% |
| the plain price, and less where most is backlog (**kept**), run for 150 s | 12002 | **34** | 15.5 | 52.2 | **18%** |

The rows differ in seed, so they do not rank the builds. The last holds status back least and is the simplest, and nothing suggests that the others would do better on its seed.
The referee judged the last two records, and found no breach at the watched phones. The old rules were not run on the new seeds.

At `fe472012`, which has other changes too, seeds 11002 and 11003 kept every promise over all phones. SOS took 16.2 and 16.5 s, and 10.2 and 12.6% of status was refused.

## Elsewhere

That commit also ran beside `04b7b438` on five new seeds of `town-air`. SOS took a mean of 7.0 s for 7.3, and **3.4% of status was refused, for 1.9%**. On seeds 11001 to 11003 they took 8.1 to 9.6 s, for 6.9 to 7.6.
On four new seeds of `town-air-full` they took 8.7 s for 8.3. Its seed 11002 now breaks reach three times, and 11003 takes 10.3 s for 12.3.

| `town-air`, before and after | SOS | heal | status refused |
| --- | --- | --- | --- |
| seed 12001 | 7.0, 6.5 | 44.4, 43.3 | 23, 32 |
| seed 12002 | 6.5, 6.7 | 43.7, 40.3 | 63, 64 |

`town-air-full` on seed 11003 gave the same figures as before. So did `quarter-air-long`, `shelter`, `town` and the six `phone-` scenarios on 12001.
All those runs were of `1dc21c83`, which differs only in a long, crowded mesh.

## Wrong guesses

- **That the order by deadline was the cure,** as [jams.md](jams.md) suggests. Backlog that bids like status doubled the wait for the air, and healed 0.7 s sooner.
  A trunk's radio sends one burst at a time, so that wait is what limits it.
- **That the pace alone held the trunk.** With it lifted, a relay whose radio was full of fresh messages still passed under 20 KB/s of backlog. Only less status cures that.

## What is left

**Too much status can be refused:** 18% on seed 12002, where 10 are allowed. That run had no trace. The price is the dearest of 40,000 phones', so one of them may have set it.
On 11001, refusals fell on about 130 heavy senders, mostly after 90 s. By then they were nearly alone, and saved about half of what the origins together were allowed, or less.
A fair rate that followed that sooner might win back much. The cube and pulses without the price have not been run on the whole valley.

**Reach still broke 34 times on 12002.** The five that the report lists are at one walking phone, and are not backlog. They are status of 62 s, when it was changing links, and came at 97 s. The cause was not traced.

When `town-air-full` 11003 took 12.3 s for its SOS, it took 6.5 at the watched phones, so a few stragglers set it. They were not traced.
