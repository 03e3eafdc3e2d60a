# Hubs in series are late (open)

**Test.** `TestHubsInSeriesKeepEveryPromise`: four hubs of four slots in a line, each with 20 dependants. It fails on 15 of 100 seeds, by up to 10 s.

**The sum,** from a model's trace of seed 110. A turn holds a slot for 1.19 s, and dials that fail or are given up for a better claim bring that to 1.45 s. A middle hub has two slots left for turns, so a round would take 14.5 s, and a message can wait two.
That is ten dependants a slot, where [the limit](../docs/promises.md#where-physics-ends-reach) is seven. In rounds that long a dependant's claim beats the link to the next hub, whose breaks add up to 12 s. Turns came 12.6 s apart at the median, and 16 s at p90.
With no waste two rounds would take 25 s, so physics does not force the miss, but leaves a sixth to spare.

Aachen's graph has hubs of four slots with 31 pieces, and with 25 beside two ways on. Their turns came 14 to 15 s apart at the median, and up to 26 and 43 s.

**What failed.** Seeds 101 to 160 of that world, and 10 seeds with 14 dependants and ten times the traffic. Each cell is the seeds that broke reach.

| change | 20 dependants | 14, busy |
| --- | --- | --- |
| none | 7 | 0 |
| a dependant with a new message goes 6, 12 or 24 s sooner | 8, 4, 5 | 1, 5, 7 |
| or 4 s later | 22 | 1 |
| the link between hubs is worth 10, 20 or 40 more | 17, 20, 22 | 3, 5, 4 |
| or 6 or 12 less | 8, 11 | 2, 1 |
| a dial under way is worth 3 more, or gains 30 more as it goes | 11, 17 | 3, 1 |

**Left to try.** The hub could name in its beacon whose turn is next, so that no dial is accepted and then given up. That is a sixth of its slots' time.
