# A backbone with waves, for shared air

**Not on main yet.** The code is commit `fa466935`, which waits for admission by credit and for the deletions below.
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
2. **Backlog by the clock** (`broadcast/clock.go`, `sendqueue/pace.go`). Under traffic an old message is let in at a time within 32 s that follows from its key. From then its pace on every link doubles each 2 s, and after 18 s it goes as status does.
   That floor is a time, the same on every link, so the waits of many hops cannot add up. A boat's clock starts when it came back, however late it links.
3. **Short links at once** (`medium`, `membership/census.go`, `tree/signal.go`). Once the air is known to be shared, leaves pay their whole fare everywhere. A count of the phones in range sets only the trunk's.
   A boat learns that the air is shared from beacons, before its first dial. A cluster of over 250 takes it from a quarter of its phones.

## What it gives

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

**Phones' Bluetooth may be worse.** On 17 seeds each of `phone-sos` and `phone-surge`, seed 105 of both broke promises, 80 and 70 times. Before, none did. The other runs look alike, and those two were not traced.
Their air is not shared, and some seeds give the same figures as before. So on the others some phones probably take it for shared, which now changes more.
`phone-return` kept every promise on 18 seeds, before and after, and on the ten new ones healed in a median of 45 s for 43.5. Two seeds of `phone-town` took 13.5 and 23.4, for 11.8 and 16.8.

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

## Not built

**A backbone with a distance of its own.** The guess was that leaves' fares hide short cuts from the trunk. But once a trunk pays little on roads, its links there are 84 to 87 m, and the rate halves at 91.
So the best choice could save about a seventh of 423 hops, or 1.5 s. It needs a second distance in adverts and beacons. A node must also wait for the heartbeat of a neighbour that Babel's rule bars.
**One branch for each relay** was not built either. It could save at most the 3.1 s on roads.

## What is next

1. **Trace seed 105 of `phone-sos` and `phone-surge`.** A slow radio's own queue should never pass for shared air. A link's path may settle that.
2. **Join it to admission by credit.** `town-air` needs 50 a second granted from the start, with a step of 30 at 60 s. Backlog raises the price by design, and one phone's price says little.
3. **Delete.** It adds 741 lines to `internal/mesh` and takes 174 away. With the old gate go `LongAndCrowded`, `Freshness`, `priceWeight` and the price in adverts.
   `sendqueue/hold.go` and most of `broadcast/batching.go` are waves with a period of 40 ms, and can become roles. Crowded links may need neither credits nor hurry.
4. **Heal sooner in `shelter`.** One returning phone yields for 18 s as 300 boats do, since today's gate keeps the price high.
5. **The valley's last status wait 7.5 s to be pulled,** at a thousandth of its phones. In the town such cases were a long link on a full channel, whose one burst of 4 ms a turn is too little.
   Its sender knows that its queue grows, and could charge that child a toll. Backlog has only 6 s to spare there, on the one seed.
6. **Run what was not run:** new seeds of the valley, `tidewater` and its kin on free air, a steady 75 a second, strangers, the random worlds, and `bench/shaped`.
   Strangers have two new lies: the beacon's flag, which needs a quarter of a scan, and an age that puts an old message past its yielding.
