# A backbone with waves, for shared air

A model ran these trials in `sim`, on air that is good to about a factor of two. A cell is one run: the spread p99 of any message and of SOS, in seconds, over all phones.
One run's figure moves by a second or more with any change. *No gate* means that `gateWait` returns zero, so every status is saved at once. It stands in for credit.

## The problem

At `d15e774e`, `town-air` takes 30 s and its SOS 7.5. `tidewater-air` takes 36 and 17. A trace of seed 1 showed three causes.

- Status waits up to 26 s unsaved, even while messages take a fifth of the air.
- Nothing is batched or paced until frames wait, so the air has a queue by design.
- The last phones wait 2 to 6 s to pull. Some link of the tree is always breaking, and only a long trunk has pulses.

A construction that knows every position, and where nothing breaks, takes 1.4 s in the town and 7.5 in the valley. Rough prototypes took 4 to 6 and 15 to 20, but each of their valleys broke reach and never-lost.

## The design

1. **Waves** (`sendqueue/wave.go`, `broadcast/waves.go`, `tree/backbone.go`). Links with 100 phones below them pass an SOS on at once. Elsewhere a message waits once, at its exit from that backbone, for 250 ms or 9 KB.
   The batch ends with an ordinary pulse, which has each child pass it on. So there is no new record, and a missing wave shows a dead parent in about 0.7 s. A new parent must show that it lives in the same time.
   A wave waits until the radio can take all of it, up to 16 KB.
2. **Backlog by the clock** (`sendqueue/pace.go`). Under traffic an old message is let in at a time within 32 s that follows from its key. From then its pace on every link doubles each 2 s, and after 18 s it goes as status does.
   That floor is a time, the same on every link, so the waits of many hops cannot add up. A boat's clock starts when it came back, however late it links.
   What a returning phone missed goes about as fast as fresh traffic, or half of that if it lacks a thousand. All backlog slows while fresh messages wait for any of the node's links.
3. **Short links at once** (`medium`, `membership/census.go`, `tree/signal.go`). Once the air is known to be shared, leaves pay their whole fare everywhere. A count of the phones in range sets only the trunk's.
   A boat learns that the air is shared from beacons, before its first dial. A cluster of over 250 takes it from a quarter of its phones.
4. **A toll for a queue** (`tree/signal.go`). A link whose fresh messages wait costs its child 40 hops for each second beyond a half. The child then takes another parent, or dials one.
5. **Strain** (`tree/signal.go`, `membership/plan.go`). A link that nears what its channel lets it carry counts as longer, and is closed once it is spare. [The third round](#the-third-round-links-and-channels) has that, and better links.

## What the first build gave

That is `fa466935`, without whole waves, the toll, or a pace for returning phones. [The second round](#the-second-round) has those.
The referee judged each record at its watched phones, and agreed. *Before* is main without this change, on the same seeds. Seeds from 101 were not tuned on. Figures are medians, with the range in brackets.

| | before | waves, with today's gate | waves, with no gate |
| --- | --- | --- | --- |
| `town-air`, any message | 28.5 (27.9 to 30.6), 6 seeds | 23.7 (19.1 to 23.9), 3 seeds | **4.9** (4.1 to 7.4), 10 seeds |
| its SOS | 7.4 (6.3 to 8.3) | 5.1 (4.1 to 5.3) | **4.3** (3.4 to 6.2) |
| its status refused | 1 to 5% | 0 to 1% | none |
| `town-air-full`, SOS; status not refused, 6 seeds | 9.5 (7.7 to 12.4); 13 to 19% | 8.8 (7.3 to 9.7); 19 to 24% | |
| `quarter-air-long`, any message; SOS, 2 seeds | 17.0, 22.7; 6.6, 6.4 | 15.3, 10.6; 3.0, 2.5 | 3.4, 3.1; 3.2, 2.7 |
| `far-crowd`, SOS, 10 seeds | 3.5 (3.2 to 4.3) | 3.3 (2.2 to 5.4) | |
| `shelter`, SOS, 10 seeds | 3.6 (3.2 to 5.8) | 3.0 (2.5 to 5.2) | |
| `shelter`, heal | 4 (0 to 6) | **11 (0 to 32), worse** | |
| `tidewater-air` 1, any message; SOS | 36.2; 17.0, at `d15e774e` | | **20.6; 13.5**, and heal 54.1 |

Every one of those runs kept every promise. Only the valley's had second parents on shared air, as the commit has. With them `town-air` 101 to 103 took 5.7, 5.6 and 6.3, for 4.4, 7.4 and 4.7.

**Free air is as it was.** Two runs of an earlier build, seed 105 of `phone-sos` and `phone-surge`, broke promises. The guess was that a slow radio's queue had passed for shared air, and it was wrong:
on eight seeds of each no phone took the air for shared, and in the two that were traced none ever had a price. Each new census had woken the tree, which dealt every run another draw.
Without that, those scenarios, `phone-village` and `village` give the figures of the mesh without waves, to the last digit (nine runs).
The two breaches did not come again, with this code or on 20 draws of `phone-sos` 105 without waves. Their build is lost, so **they may be a rare fault of Bluetooth's own.**

### Each part off by itself

`quarter-air` 101 to 103, with no gate. Each name is a mark for `ABLATE`.

| without | any message | SOS |
| --- | --- | --- |
| nothing | 3.3, 3.1, 3.0 | 3.0, 2.7, 2.7 |
| `wave-pulses`: only the radio finds a break | 8.0, 4.2, 4.8 | 5.9, 4.1, 4.3 |
| `let-in`: backlog enters at once | 4.1, 3.8, 4.5 | 3.6, 3.8, 4.0 |
| `waves`: a clock at every hop | 3.9, 3.4, 3.7 | 3.4, 3.3, 3.4 |
| `shared-word`: no word in beacons | 3.4, 3.3, 3.5 | 2.8, 3.0, 3.1 |

The census and the second parents were not measured by themselves.

### Where the valley's time goes

Seed 1, in seconds, along the way to the last phone. Slow SOS are means of four or five, and so are the slowest of all.

| | slow SOS before | now | slowest of all before | now |
| --- | --- | --- | --- | --- |
| least, on idle radios | 3.2 | 3.8 | 3.2 | 3.4 |
| 50% of phones; 90% | 6.0; 9.0 | 6.8; 10.8 | | 6.9; 10.5 |
| **last phone** | 15.2 | **13.2** | 33.6 | **20.5** |
| admission and sync | 0.1 | 0.1 | 19.9 | 0.1 |
| latency, airtime, retries | 4.7 | 6.9 | 4.9 | 6.1 |
| waiting for air | 4.0 | 4.6 | 3.4 | 4.0 |
| gaps and paces | 0.1 | 0.4 | 3.4 | 2.7 |
| waiting to be pulled | 6.4 | 1.3 | 2.0 | 7.5 |

Until the boats return, the p99 is about 8 s. The busiest air is 80 to 85% full from 70 to 110 s, and messages take 60%.
A slow SOS makes 423 hops of 78 m, and 3.1 s of its wait for air is on roads.

## Options, in the order tried

These seeds served for tuning. All runs have no gate, and kept every promise.

| floor for backlog | `town-air` 1 | why it was left |
| --- | --- | --- |
| Paced only at exits, at least by the queue over the time left | 18.3, 6.6 | An exit cannot see a full channel below it. Boats also made long links, since beacons had no word yet. |
| Paced on any link, until 12 s after it is let in | 5.4, 5.3 | What is then forced fills one channel. `quarter-air` took 4 to 19 s in 19 runs, and the three that were traced were worst at 80 to 90 s. |
| That, with no clock at the entry | 8.5, 6.4 | So the floor does not replace the clock. |
| The pace doubles each 2 s (**kept**) | 4.0, 3.6 | With the repairs below. `quarter-air` 2 to 5 took 9.9, 4.7, 5.1 and 5.4. |

| change | before | after |
| --- | --- | --- |
| A cluster of 1,000 shares its finding that the air is shared, on `quarter-air` 2 | 8.8, 4.6 | 2.7, 2.8 |
| A trunk pays its whole fare in a town, on `town-air` 1 to 3 | 4.0, 11.8, 9.9 | 3.4, 5.0, 17.3 |
| A wave may be later, and pulls wait longer, as the price rises; backlog leaves the queue of a link that leaves the tree. `town-air` 2 and 3 | 5.0, 17.3 | 3.6, 5.1 |
| Leaves pay their whole fare on roads too, not a fifth. On 3.6 km of road with all of the valley's messages, the p95 of those sent at 85 s. The row above came between the two | 10.7 | 2.3 |
| What a returning phone missed yields for 18 s, not 36, on `town-air` 1, 3 and 4 | 4.5, 5.9, 5.1 | 4.2, 6.1, 4.1 |

## What failed

| `town-air` 1 to 4 | any message |
| --- | --- |
| the build that these were tried on | 3.4, 4.5, 5.6, 6.0 |
| going round jammed relays in a shallow tree too | 5.3, 4.2, 5.7, 7.9 |
| backlog goes by the node's dearest link, and not its own | 3.4, 4.4, 6.5, 5.4 |
| half the leaves' fare where phones are few | 4.3, 3.9, 5.7, 10.9 |
| status is never paced | 3.4, 4.5, 5.4, 5.3 |

- **Free air's batches switched off on shared air** gave 6.1, 4.4 and 6.2, for 4.5, 5.9 and 5.1. Their rare announcements help here too.
- **A backbone from 40 or 250 phones,** on 3 km of road, gave 2.9 and 2.7 for 3.3, which is within the noise.
- **Fitting nine switches to 38 runs of `quarter-air`.** Three of them did nothing, by a mistake, and were fitted with effects of up to 21%. Traces of single stragglers found every cause above.

## Wrong guesses

- **That roads have room.** A link at the edge of range takes a quarter of a channel at the valley's rate, so 65 phones on long links fill their air as 300 do on short ones.
- **That a message should be paced only once.** One channel is often full while the others are at 80%, and only its own links can tell.
- **That the price should hold status.** A phone whose links are on the full channel sees a price of 2 to 3 s in a mesh that has room, and held status for 8 to 20 s. Its room is now a hundred times what it was.
- **That a late wave is best gone round at once.** On full air each needless move brings long links and duplicates, which make more waves late.
- **That the clock would mend `phone-return`.** With a window of 22 s there, ten seeds healed in a median of 46 s for 45, and none had broken reach without it. [Its late phones](return.md#pockets) are short of bytes, which no delay can give them.

## The second round

These small worlds have the density of the valley. *Quarter* is `quarter-air` at 60 a second, which is the edge of what it carries. *Twelve* is its ground with twelve channels and 200 a second.
*Road* is 6 km with one town of 460, 600 boats and the same load. All have no gate. Cells are means over seeds: the p99 of any message, that of SOS, and the mean spread of status sent after the boats return.

### What the traces showed

- **Waves were in pieces.** At 200 a second a link sent 26 times a second, 4.9 KB at a time. A turn stopped at 12 KB, or at 5 for backlog, and each part had its own pulse. Parts never joined again.
- **The late phones were few, and stayed late.** For 10 to 20 s they got 100 to 150 messages a second of 330, often over a link of 20 m. Their relay's frames took 200 ms on every link, since it waits for the air before each burst.
  Its price was only 0.1 to 0.2 s, which is a median over neighbours. Nor did the child move: a jam counted for 17 hops, and a leaf's inertia was 18.
- **Fresh traffic nearly fills the town.** In `town-air` from 80 to 90 s, the busiest air is 91% full: fresh messages 41, backlog 15, access 23, and beacons, headers and the rest 12. Its three channels are at 82, 91 and 100%.
  Of a phone's 11 bursts a second, 5.5 were waves and 3.7 were on spare links and the way up.

### Each change

| *Twelve*, seeds 1 to 4, with jams counted as in a deep tree | any; SOS; mean | busiest air |
| --- | --- | --- |
| before | 5.5; 2.3; 3.3 | 82% |
| whole waves | 5.5; 2.4; 3.5 | 78% |
| backlog yields to a relay's queue, and takes 5 KB a turn on spare links | 4.4; 2.2; 2.7 | 79% |
| the toll | 4.1; 2.4; 2.6 | 81% |
| those three | 5.3; 2.6; 2.8 | 80% |
| those, four tenths of the inertia, and dearer branches (**kept**) | **3.0; 2.2; 1.9** | 78% |
| those three, and status pulled after 1.25 times the wait of an SOS, not 2 | 5.0; 2.7; 3.0 | 78% |

| *Quarter*, seeds 13 to 22 | any; SOS; mean |
| --- | --- |
| before | 4.8; 3.7; 2.3 |
| A: whole waves, and gaps of 40 ms on the backbone and 60 on the way up (the gaps were not kept) | 4.4; 3.6; 2.3 |
| A, and four tenths of the inertia (**kept**) | 3.6; 3.3; 2.0 |
| A, and dearer branches (**kept**) | 4.0; 3.6; 2.3 |
| A, and half the pace for returning phones (**kept** for those that lack much) | 3.8; 3.4; 2.1 |
| A, the toll and the relay's yielding | 4.2; 3.7; 2.3 |
| A, and backlog let in over 38 s, which then yields for 12 | 5.6; 3.9; 3.0 |
| A, and ten times the room for backlog | 5.5; 4.2; 3.0 |
| A, and signals remembered for 25 s, not 8 | 6.4; 4.5; 3.0 |

One bad seed moves such a mean by 0.5 to 1 s, so only the larger differences count. Dearer branches were tried as a fare over the 0.8th power of the size. The kept form is about the same in a town, and nothing on a road.

On seeds 11 to 22, from 4.6; 3.9; 2.3, these were tried by themselves:

- **Routine searches a quarter as often** gave 4.3; 3.4; 2.2, and were **kept**. They had been half a burst a second at each phone.
- **Backlog held in the links' queues,** and not in a store of its own, changed nothing (4.6; 3.6; 2.4 with the store), and deleted 95 lines.
- **2.5 times the inertia** gave 7.3; 4.7; 3.2. Twice the pace for returning phones gave 5.9, and a tenth of the room for backlog 6.3.
- **No credits on crowded links** changed nothing at all, and no pace for status next to nothing. Neither was tried in a deep tree or under overload, so both stay.
- **Within the noise:** waves of 330 ms or 11 KB, control gathered for 250 ms, twice the fares, a backbone from 250 phones, and shorter waits to pull.

On the *Road*, seeds 1 and 2, whole waves took 9.5; 5.3; 7.0 to 7.8; 5.0; 5.5. Without second parents that was 12.0; 6.5; 9.0, and without the census 8.4; 5.0; 6.2.
SOS in bursts of their own, a gap of 5 ms on the trunk, and a toll on a trunk's branches gained nothing. A third of `edgeFare`, and 2.5 times it, both seemed to gain, which shows the noise.

**`shelter` healed in up to 32 s** since one returning phone yielded as 300 boats do. With the pace of fresh traffic, seeds 1 and 2 took 10.0 and 6.5 s, for 20.0 and 15.5. Without waves they took 4.8 and 3.8.

### What the kept build gives

All have no gate, unless they say credit. Cells are the p99 of any message and of SOS. *Before* is the first build, with the rarer searches and the pace for returning phones.

| | before | kept |
| --- | --- | --- |
| `town-air` 101 to 105, medians and the worst. All kept every promise | 5.8; 5.3. Worst 9.6 | **4.5; 3.9.** Worst 6.4 |
| `quarter-air` 101 to 103, against the first build | 3.3, 3.1, 3.0 | 3.3, 2.8, 2.6 |
| The town's ground at a steady 75 a second, seed 101 | 43; 16, **broken** | 125; 20, **broken** |
| seeds 102 and 103 | 14.1; 7.9 and 24.7; 11.0 | 8.6; 6.3 and 10.3; 7.2 |
| *Twelve* 1 and 2 | not run | 5.1; 2.2 and 5.5; 2.2 |
| `tidewater-air` 1, with an early build of credit. It kept every promise, refused 8%, and healed in 48 s | | 25.8; **11.9** |

*Twelve* is a shallow tree, so the product counts no jams there. Its 3.0 s above had them counted, which is the likely difference. **At 75 a second the busiest air is 95 to 99% full,** so that load needs less air, and no other admission.

**The valley's last status gained nothing.** Seed 1 was run with no gate and a trace. Its p99 and its verdict were cut from the output, and there was no time for another run. These are the slowest 3% of the traced status, in seconds.

| | at `d15e774e` | first build | kept |
| --- | --- | --- | --- |
| **last phone** | 33.6 | 20.5 | **20.2** |
| admission and sync | 19.9 | 0.1 | 0.1 |
| latency, airtime, retries | 4.9 | 6.1 | 6.6 |
| waiting for air | 3.4 | 4.0 | 4.7, of which 2.8 in 326 hops on roads |
| gaps and paces | 3.4 | 2.7 | 2.4 |
| waiting to be pulled | 2.0 | 7.5 | 6.4 |

The busiest air is 26% full before the boats return, and 83 to 85% from 70 to 100 s. Messages take 58 to 64% of it, and access 13 to 14.
The three latest phones had 320 to 340 in range, at prices of 0.3 to 1 s. One was last for 255 messages, by up to 24 s. For seven seconds at least it kept a parent 62 to 71 m away, which brought 100 to 200 messages a second.
That parent's own queue was short, so it charged no toll. One other message took 40 s, and was not traced.

### Wrong guesses

- **That a tree which churns needs more inertia.** Sizes on the backbone swing by hundreds each second, yet every brake made it worse. Links must follow the signals, and leave full channels.
- **That the small worlds' late phones were the valley's.** The toll gained in those, and left the valley's wait to be pulled at 6.4 s.

An independent reader found that the test of what yields on full air fails with its earlier inputs: a wait of 80 ms, for 250 now, and ages of 8 s, for 20. Then 1,000 young status go, where 250 were allowed. That is the hundredfold room for status above.

## The third round: links and channels

### What the traces showed

*Big* is one town of 4,000 on 3 km of road, with twelve channels and the valley's traffic. With no gate, seed 1 took 6.4 s, and its SOS 3.5.

- **A link has a limit that the price does not show.** It brings one burst of at most 16 KB in each wait for its channel. From 80 to 90 s the centre's twelve channels were 52 to 100% full, around a mean of 78.
  The phone that was last for 105 messages hung on a link of 8 m, whose bursts waited 194 ms. That is 80 KB/s, for 100 of fresh traffic.
- **It stayed for want of a cheaper way.** Its jam and toll came to about 130 hops, and its next link, of 44 m, to as much. A tree can move only at a heartbeat, which is 4 s there, so it must leave before a queue forms.
- **Strain makes the air dearer.** In the quarter at 75 a second, the mean rate of a link fell from 53 to 42 Mbit/s as the air filled, and duplicates rose to 7% of it.
- **Upkeep has little left to give.** Of a phone's 7 bursts a second at 90 a second, 2.8 were waves, 2.0 went up and 1.6 were on spare links.

### A screen of 25 switches

There were 192 runs with no gate: the quarter at 68 a second, and its ground on twelve channels with 100 messages a second of twice the size. Each switch was on by lot, over six seeds.
Cells are a fit's effects in percent. The standard errors are about 5, 4 and 0.6, since the 96 settings were each run twice. *Air* is the busiest place's mean from 40 to 120 s.

| switch | p99 | mean spread | air |
| --- | --- | --- | --- |
| no filtered scans (**kept,** but for one in 30 s) | −12 | −13 | −3.1 |
| twice the fares (**kept**) | −13 | −10 | −2.6 |
| a node advertises 0.4 of a leaf's fare (**kept**) | −7 | −6 | −1.7 |
| jams count in shallow trees too (**kept**) | −12 | −8 | +0.2 |
| thrice `trunkFare` (**kept** in centres, as a density of up to 3) | −8 | −5 | −1.0 |
| gaps of 60 ms on the way up and 40 on the backbone (**kept** in towns) | −10 | −5 | −0.6 |
| a wave may be a third later | +8 | +10 | +0.7 |
| backlog goes by the node's price, not its link's | +3 | +9 | +0.7 |

Within the noise were waves of 400 ms or 13 KB, rarer adverts and control, shorter waits to pull, longer ones on long links, a memory of 14 s for signals, half the inertia, and a jam that multiplies the fare.
**Only the choice of links saved air.** No timer saved over 1%.

### Each part

These have no gate, on seeds 1 to 3, which served for tuning. Cells are the p99 of any message. *Mid* is a town of 1,000 on twelve channels, with the doubled messages. *All* is the kept parts, with jams counted in full and no toll for a queue.

| | *Mid* | the quarter at 75 a second |
| --- | --- | --- |
| before, but with jams counted | 5.3, 4.3, 3.6 | 20.7, 24.3, 18.2 |
| the screen's other five | 3.9, 3.3, 3.3 | |
| and strain | 3.2, 3.3, 3.4 | |
| and jammed spare links closed | 2.4, 2.9, 2.7 | |
| and a long link's strain counted higher, which is all | 3.0, 3.7, 5.5 | 5.5, 8.5, 5.2 |
| all, but the whole fare is advertised | | 9.6, 11.1, 10.6 |
| all, but none of it is | | 6.7, 11.9, 4.1 |
| all, but two scans in 15 are filtered | | 10.2, 12.3, 7.5 |
| all, but a jam counts as no hops | | 8.3, 15.4, 5.7 |
| all, with fares of 3.5 times, and less inertia | 2.7, 2.4 | 6.2, 11.1, 10.0 |
| all, with a jam counted beyond the neighbours' wait (**kept**) | 2.6, 3.0, 3.3 | 8.5, 11.3, 5.9 |
| that, and no guess at a stopped parent (**kept**) | 2.6, 3.2, 2.4 | 5.7, 11.1, 5.6 |

In the quarter, *air* fell from 75% to 62%.

### What overload showed

`far-crowd` took 13 to 14 s before, and 31 on seed 3. **With *all* and a shorter wait to pull, it broke reach on two seeds of four.** Every link is jammed there, so phones kept moving, and each move left a gap to be pulled over full air.
So a jam counts only beyond the neighbours' wait, and less still once that is over 60 ms. The wait to pull is as it was. Seed 3 broke reach again without the toll for a queue, which no size of subtree makes small, so that stays too.

The kept build, with credit, kept every promise on ten seeds. **It is slower there:** 11 to 26 s with a median of 15, and SOS 3.4 to 5.7. Credit alone took 10 to 13 and 2.5 to 3.9, on three of those seeds. No one part accounts for that.
At `d0f0ca9b`, seeds 411 to 430 all kept every promise, in 8 to 35 s with a median of 16. **That margin is thin:** without credit's last changes, a draw of `TestStatusFromQuietAirDoesNotChokeAFarCrowd` broke reach, and with them it takes 29 s.
Leaving 0.6 or 0.8 of `branchFare` out of the distance too changed nothing, on 5 and 15 seeds. No fare within the top rate's 23 m was worse again, at 24 to 39 s, probably since jams then decide every choice.

### Where half of the valley's time goes

This is its first 15 km: 25,533 phones with the two largest towns, and 100 messages a second of twice the size. It is one run with no gate, of a trial build that had no toll for a queue and still guessed at a stopped parent.
**It is no figure for `tidewater-air`,** and the older mesh was not run on it. It kept every promise, with a p99 of 9.5 s, SOS 8.2 and heal 42. Columns are means of three or four slow messages, in seconds.

| | slow SOS | slow status |
| --- | --- | --- |
| least, on idle radios | 1.8 | 1.9 |
| 50% of phones; 90% | 4.0; 6.8 | 4.3; 7.3 |
| **last phone** | **8.4** | **9.7** |
| hops: on roads; in towns; in their centres | 185; 51; 27 | 185; 37; 27 |
| latency, airtime, retries and syncs | 4.5 | 4.2 |
| waiting for air | 1.8 | 1.8 |
| gaps, paces and queues | 0.4 | 1.8 |
| waiting to be pulled | 1.8 | 1.9 |

The busiest air was 78 to 83% full from 70 to 90 s. The last phones were in the centres, behind one queue of 0.6 to 1.5 s or one pull of up to 3 s.

**What stands in the way of the aims.** Hops alone are twice the least, since a trunk's links must be short enough to carry the traffic, and the last 60 or so are in towns. The whole valley is twice as long, so they leave little of 10 s for an SOS.
The town's ground at 75 a second, with its boats, took 9.1 s and refused 1.9% of status on seed 401, with credit. Its busiest air was 96% full, so 100 a second is out of reach. The rest must come from links: their mean rate is about 50 Mbit/s, of 65.

### What could not be deleted

| without | result |
| --- | --- |
| the pace for status | Nothing in the quarter, but `shelter`'s SOS took 5.1 to 9.2 s, for 4.5 to 5.7 |
| the toll for a queue | Nothing in the screen, but see above |
| a link's own price for backlog; free air's batches | Slower in the screen, by 9% and 3% |
| backlog's yielding to a relay's queue | 6.0, 7.6, 7.8 for 4.8, 9.6, 5.4, which settles nothing. Not tried in a deep tree |

So the round added 39 lines to `internal/mesh`.

## Not built

**A backbone with a distance of its own.** The guess was that leaves' fares hide short cuts from the trunk. But once a trunk pays little on roads, its links there are 84 to 87 m, and the rate halves at 91.
So the best choice could save about a seventh of 423 hops, or 1.5 s. It needs a second distance in adverts and beacons. A node must also wait for the heartbeat of a neighbour that Babel's rule bars.

**Free air's batches as roles of waves.** Throttled nodes now gather their frames by `sendqueue/hold.go` too, and any change there deals the valleys on free air a new draw. So that file and `broadcast/batching.go` stay.

## What is next

1. **Trace the whole valley again.** Only half of it has been, since the third round.
2. **Find why `far-crowd` is slower.** Its slowest status spend 8 to 13 s waiting to be pulled. Its trunk leaves the crowd by links of 115 m, whose fare goes by the child's census, though their air is spent in the crowd.
3. **Watch a parent from the first announcement.** A link that died while the mesh was idle has promised no waves, and its phones are 3.5 s late with the first messages. That is the p99 of a quiet quarter.
4. **Find shared air sooner.** On 4 km of road with one town of 400, nobody took the air for shared until the boats came, and the busiest air was then 64% full of small frames on long links.
5. **Strangers have two new lies,** which no test tells: the beacon's flag, which needs a quarter of a scan, and an age that puts an old message past its yielding.

## At full size, with one admission

These are `21e5ead0` and `d15e774e` in turn, on new seeds and over all phones. Every run of the first kept every promise, and the referee agreed.

| `tidewater-air` 501 to 503 | any message, p99 | SOS | refused | promises |
| --- | --- | --- | --- | --- |
| `d15e774e` | 35.2, 38.1, 36.8 | 15.6, 16.2, 23.7 | 5 to 17% | reach broken twice |
| `21e5ead0` | 14.5, 16.4, 19.0 | 11.9, 11.7, 12.5 | 0.1 to 0.3% | kept |

The slowest ways of seed 503 took 19.4 s, where the least is 3.8. The aim of 14 s is missed, and the first two rows stand in its way.

| where the time went | seconds |
| --- | --- |
| hops | 7.5 |
| the save and the hand-over, which is probably the wait for credit | 5.5 |
| waiting for air | 3.9 |
| queues | 1.7 |
| pulls | 0.8 |

The town at a steady 75 a second refused 2.4, 11.9 and 8.3% on those seeds, where 3% is allowed. Seed 401's 1.9% was luck. [The causes](steady-load.md) were traced later, as was the mixed valley below.

Where radios share no air, `tidewater-heavy` seed 1 went from 9.3 to 10.4 s since `6fefc52b`, and **`tidewater-mixed` from 15.5 to 21.4.** Each is one draw, and neither was traced. Over one phone in a hundred, the second takes 5.9 s, so a few phones set it.
