# Keeping the boats' backlog out of the way

## The problem

The first full `tidewater` run had a spread p99 of 6.34 s. By the time of sending, every two seconds from 30 to
58 had a 95th percentile of 4.3 to 4.5 s, and 60 to 66 had 6.3 to 7.0 s. The slowest 1% was not dead links or
root changes. It was the 3,600 messages that the boats bring back at 60 s. Arrival times along the valley
showed 15 ms for each 100 m before, and 25 to 35 during, evenly: a few milliseconds of queue at every hop.

Priority in our own queues cannot help, since a frame that is in the radio is not overtaken, and a lost one
holds up those behind it for 10 ms.

## Options

On a 15 km valley with thinned towns (8,600 phones, floor 1.63 s, p99 about 2.3 s without the wave), one run a row:

| backlog's share of the radio, a link | also | p99 (s) | heal p99 (s) |
| --- | --- | --- | --- |
| 0.2 each way | | 3.50 | 8.8 |
| 0.1 each way | old SOS paced too | 3.11 | 9.7 |
| 0.1 each way | frames half the size | 3.12 | 10.0 |
| 0.12 both ways together | | 3.05 | 9.9 |
| 0.12 | backlog never in a frame with a fresh message; trunk nodes pace what is asked of them | 2.95 | 10.1 |
| 0.12 | the same, without the trunk nodes' pacing | 3.84 | 9.9 |
| 0.12 | a leak in the pacing closed; a trunk node's third child pays triple | 2.87 | 10.2 |

A second tree for backlog is in `one-tree.md`. We stopped at 0.12 because heal time on the full valley was
already 13 s of the 15 allowed. The two aims, 4.8 s and 10 s, pull against each other, and we met neither.

With 2 KB bodies, three tree links already take 62% of a radio. The same valley, 92nd percentile in the worst second:

| change | seconds |
| --- | --- |
| share reduced to what fresh traffic leaves | 5.8 |
| new leaves of a trunk node get everything paced for 6 s | 5.4 |
| share cut almost to nothing, as a probe | 5.1 |
| status saved on a phone with no links is backlog from the start | 4.1 |
| as shipped, where traffic that was held up for under 12 s is not paced | 4.8 |

## Wrong guesses

- **That the paced backlog was the load.** The probe showed that it was not. It was the last three seconds of
  the boats' messages, still young enough to be fresh, which doubled the traffic for two seconds.
- **That smaller frames would help.** They shorten the queue, and add as much again in retries.
- **That depth is a node's own distance plus its height.** Side branches near the root then thought the mesh
  shallow, did not pace, and turned to pulling. The root now sends the depth with its heartbeat.
- **That everything over 3 s old could be paced.** Traffic held up at a broken bridge has a 30 s deadline, and at
  the smallest share it could have missed it. We gave back 0.7 s to be safe. Pacing also relaxes after 25 s.

## 2 KB bodies again

A new seed of `tidewater-heavy`, 402, gave 12.7 s, where seed 202 had given 10.6 s. `16dc6e6` gave 12.4 s on it, so it is the seed and not a
regression. The delay is even along the valley: about 15 ms a hop before the return, 35 ms during the wave, and 25 ms as it ends. I guessed that
a trunk of two-link phones would have the slack, and charged a strained trunk phone's second child a toll. It was worse at every size.

These are four seeds of an 8 km valley of 4,000 phones, mostly along the roads. Commit `d8416fd` has the switches.

| change | mean spread p99 (s) | against | also |
| --- | --- | --- | --- |
| Second child pays 2, 5 or 12 hops | 4.7, 5.7, 7.0 | 3.6 | 2 to 5% more airtime |
| No extra toll on a strained phone's third child | 4.2 | 3.7 | |
| A stronger hold on the present parent | 3.7 | 3.7 | |
| Backlog cut to almost nothing | 3.6 | 3.7 | |
| A longer wait before pulling | 3.9 | 3.7 | 2% less airtime |
| Turn to pulling sooner | 3.8 | 3.7 | |
| Pace a returner's own fetching three times as hard | 3.4 | 3.7 | heal p99 up to twice as long |

None would bring 12.7 s under 10, and the last spends heal time, which is already 46 s. Nothing was changed.

## Credits

With [side lanes](lanes.md) the steady load was solved, and the boats' return set the p99 again. The trials are of 8 km of
thinned valley with 2 KB bodies, paced as a deep mesh would be, one run a row. Before the return the p95 is 1.7 s.

`bench/gap` showed that the slowest messages lost their time on the last hop, 4 to 6 s of it, at a boat whose radio was
full. Each of its neighbours was pacing by its own load, and none could see the boat's.

| change | spread p99 (s) | watched p99 (s) | heal p99 (s) |
| --- | --- | --- | --- |
| each sender paces by its own load, on seed 1 | 7.35 | 2.58 | 35.5 |
| and what a returning phone missed is served as backlog, even if it is under 30 s old | 6.16 | 2.81 | 37.9 |
| and boats pay no toll (`lanes.md`) | 3.93 | 2.56 | 39.2 |
| both ends grant a credit, and the link takes the lesser, on seed 2 from here | 2.41 | 2.12 | 44.9 |
| a queue may add 70% to its link's credit, with radios up to 100% full | 3.42 | 2.91 | 37.0 |
| the same up to 85% full | 2.34 | 2.14 | 44.2 |
| a node lends idle links' credit until its radio is 85% full | 4.16 | 3.92 | 33.7 |
| no lending under heavy traffic, and a returning phone waits 1 s at most for the tree | 3.19 | 2.20 | 38.2 |
| a link that was slow with backlog is still trusted with fresh messages | 3.35 | 2.26 | 37.4 |
| a pull that catch-up found is never treated as fresh for its origin's clock | 2.86 | 2.27 | 38.3 |

Spread and heal time pull against each other, as before, but from a better place. The backlog is 18 s of the fresh traffic's
bytes, and a radio that carries both is either full or slow. We chose the side of spread time.

Wrong guesses:

- **That each phone should give backlog what it has left.** A lane moves at the pace of its most loaded phone, so the others'
  spare credit only lets bursts through. In a deep mesh every phone now goes by one figure.
- **That credits could be fixed parts of that.** In `long-absence` most links have nothing to send at any moment, and healing took
  64 s and broke reach. Under light traffic a node now lends the unused parts, and any wave gets more after 30 s.
- **That the last 2 s were a queue.** They were the distrust that a link earns by failing to serve, most likely from pulls
  that were asked as fresh and served as old.
- **That a server could tell a message's age by its origin's clock.** The boats' backlog then counted as fresh: the p99 rose
  to 19 s and more, and sends were refused.
- **That a pull could be marked as history if any of its keys came from a search.** A returning phone's fresh pulls were then
  paced as backlog, until its offers overflowed. And a fresh message that its last holder was slow with was left to a search,
  which came after all the backlog. Mending both took a town of 900 phones at 1,300 messages a second from a p99 of 25 to 30 s
  to 4 to 8 s.
- **That pulling alone would do for backlog.** We did not build it. It balances load by itself, but costs about 100 ms a hop
  under load, which is 28 s across the valley.
