# Hubs in series are late (open)

**Test.** `TestKnownBugHubsInSeriesAreLate`: four hubs of four slots in a line, each with 20 dependants. It fails on 15 of 100 seeds, by up to 10 s.

**The sum,** from a model's trace of seed 110. A turn holds a slot for 1.19 s, and dials that fail or are given up for a better claim bring that to 1.45 s. A middle hub has two slots left for turns, so a round would take 14.5 s, and a message can wait two.
That is ten dependants a slot, where [the limit](../../docs/promises.md#where-physics-ends-reach) is seven. In rounds that long a dependant's claim beats the link to the next hub, whose breaks add up to 12 s. Turns came 12.6 s apart at the median, and 16 s at p90.
With no waste two rounds would take 25 s, so physics does not force the miss, but leaves a sixth to spare.

**What failed.** Seeds 101 to 160 of that world, and 10 seeds with 14 dependants and ten times the traffic. Each cell is the seeds that broke reach.

| change | 20 dependants | 14, busy |
| --- | --- | --- |
| none | 7 | 0 |
| a dependant with a new message goes 6, 12 or 24 s sooner | 8, 4, 5 | 1, 5, 7 |
| or 4 s later | 22 | 1 |
| the link between hubs is worth 10, 20 or 40 more | 17, 20, 22 | 3, 5, 4 |
| or 6 or 12 less | 8, 11 | 2, 1 |
| a dial under way is worth 3 more, or gains 30 more as it goes | 11, 17 | 3, 1 |

A second design had the hub refuse any caller that is not among the four to seven with the best claims, and never give up a dial for a better one. All of 16 seeds then broke reach, against 3, presumably since slots stood idle.
Deadlines counted from a dependant's first new message did not mend that.

**What helped a little.** A trace showed that any dependant displaced a hub's own dial to the next hub. That dial is now worth as much as the other hub's call.
A hub also waits 20 s longer before it calls a dependant that calls by itself. Commits `b87d8567` and `65d404fe` have the switches.

| change, on seeds from 101 | late, of 50 | mean slowest message (s) | breaches at Aachen's three worst hubs, 6 seeds | `rooftops` p99 (s), 8 seeds |
| --- | --- | --- | --- | --- |
| none | 10 | 29.0 | 2,551 | 16.7 |
| the dial between hubs | 3 | 28.2 | 1,740 | 16.4 |
| the wait for callers | 4 | 28.3 | 2,870 | |
| **both, as kept** | 3 | 28.1 | 1,368 | 15.4 (7 seeds) |
| both, and the link between hubs is worth 4 less | 0 | 26.4 | 1,177 | 18.1 |

The last also took `aachen` 101 from 40,000 breaches to 71,000, so it was not kept. Nor were a head start for news that fades as more dependants have some, a shorter rest, or a quicker beacon: each gained about 0.5 s here, and none helped busy hubs clearly.

On 100 new seeds, what was kept took the breaches from 60 to 10, but the late seeds only from 13 to 9. The mean slowest message went from 28.8 to 27.9 s.
`rooftops` was then within noise, at 15.9 s for 16.2. So is the whole of `aachen`: 41,000, 108,000 and 72,000 breaches, for 44,000, 95,000 and 76,000 at `1bdd30c8`.

## Aachen: turns in order cannot keep reach

Thirty of its phones have more pieces than slots. A dial holds a hub's slot for 0.5 to 1.5 s, and a tenth fail, which makes 1.11 s. At 40 messages a second the exchange takes 0.17 s more.
With one slot for each way on to the other hubs, a round takes at least:

| hub | dependants | slots for turns | round (s) |
| --- | --- | --- | --- |
| 224 | 25 | 2 | 16.0 |
| 452 | 31 | 3 | 13.2 |
| 1 | 30 | 3 | 12.8 |
| 457 | 37 | 4 | 11.8 |

A message can wait a round at each of two hubs. That is 29.2 s, and the dials' luck adds a deviation of over a second, in every round.
A model of the six worst hubs, with no waste and no delay between them, broke reach on all of ten draws, 2 to 128 times.

That is no proof for every schedule. When the model's hubs knew of each new message at once, and served its sender 6 s out of turn, eight draws broke. At 12 s one did.
A hub has neither that knowledge nor the choice of who calls next.

The protocol is far from either: it breaks reach about 44,000 times, in 1.3% of deliveries, with a p99 of 46 s. Its worst hubs' turns come 16 s apart, and up to 25 s.
Their ways on take turns too, and are up a quarter of the time. To hold the link towards the larger side gave 34,000 breaches, and deadlines as well 33,000 (one run each). Neither was kept.

**Not tried.** The simulated radio lets a hub answer a call late, and takes the slot only from then, which would nearly halve a turn. A real handshake would only begin then.
