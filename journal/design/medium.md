# One price for shared air

Figures are from `sim`, whose air is good to about a factor of two. Times are seconds, and "SOS" is the SOS spread p99.
[Links](shape.md) and admission changed meanwhile, so compare only rows of one table.
One run's SOS figure moves by 2 s with any change of timing, and its heal time by 4.

## The problem

On three shared channels a town delivered 64% of 50 messages a second. Winning the air for small frames took over half of it,
the air has no priorities, and delay was taken for failure. A node is told nothing of the channel.

## The design

Frames carry their sender's clock, so each shows how long it waited. Everyone in a crowd meets about the same wait, and turns it into the same price.
The price sets a gap between a link's frames, and a pace for status and for old messages. It rises until the frames fit.
Each link has one pace for old messages: the lesser of its credit and the air's room. [The protocol](../../docs/engineer/protocol.md#the-medium) has the rules.

## Each part by itself

`quarter-air`, seed 1, with one part off at a time.

| off | SOS | heal | status saved | also |
| --- | --- | --- | --- | --- |
| nothing | 9.8 | 52 | 98% | median 4.4 |
| gaps | 5.4 | 60 | 98% | **reach broken 719 times**; median 2.5 |
| the pace of status and old messages | 13.2 | 36 | 92% | |
| thrift: patient pulls, and announcements that ride | 9.7 | 56 | 91% | 12% more bytes; median 1.5 |
| a link's own price for old messages | 10.7 | 54 | 95% | |
| backlog yields to the node's own fresh queue | 9.8 | 47 | 96% | |
| asking other links when the parent stops | 8.7 | 56 | 97% | on `phone-sos` the median is 7.0 without it, and 5.3 with (5 seeds) |
| shorter gaps on links that lead far | 6.9 | 52 | 100% | kept by a sum: 300 hops at half a gap each would be 52 s |
| credits, or hurry | 9.8 | 52 | 98% | every figure the same: neither acts on this air |

Only the first three are clearly more than noise. Gaps and thrift buy capacity with latency. Among 100 phones on one channel
with small messages, gaps raise the SOS figure from 1.7 to 3.6 s, since a full radio batches by itself.

| later change | gain | cost |
| --- | --- | --- |
| Gaps of twice the price | `quarter-air`, 2 seeds: heal 54 to 47, p99 27 to 17 | SOS 8.4 to 9.7 |
| An SOS is pulled after 1.6 s, not 3 | SOS 9.5 to 7.3 | none seen |
| The longest gap is 350 ms, not 500, and a stopped parent is noticed sooner | `shelter`: SOS 5.9 to 4.1 | status saved 38 to 34% |
| A frame counts for at most three times the mean | Stalling phones no longer pass for full air: 6.2 slots a phone, not 8.2 | none seen |
| The price is at least the square of the wait over 7 ms | 30 real nodes behind one 2 Mbit/s queue stopped collapsing | at first it was scaled by the crowd too, and starved a town's centre of status |
| Status gains air as it ages | A quarter of `town-air-full` kept reach, which it had broken 2,279 times on one seed of two | SOS 10.3 to 12.0, so young status now yields sooner |
| Old messages do too, in place of hurry | 200 a second on 12 channels: heal 44 to 36 (one run) | none seen |
| No falling back to pulls on a full slow radio | `phone-surge`, 8 seeds: SOS 15.2 to 10.6 | status saved 51 to 47% |
| No credits there | `phone-sos`: heal 15 to 11 | none seen |
| A pulled message is announced to the parent, which then drops its copy | `phone-sos`, 5 seeds: 9% fewer bytes | none seen |

Where air is plentiful the price is zero. 8 km of `tidewater-heavy`, thinned to 4,249 phones, had a p99 of 3.61 before and 3.49 after, and healed in 38 s both times.

## Where the air goes

The busiest post of `quarter-air` while the boats' backlog spreads, in % of three channels, by `bench/gap`. The roofline is
31% for beacons, heartbeats and five batches a second, and 20 ms of one channel for each message.

| beacons | access | headers, retries | announcements, searches | messages | idle |
| --- | --- | --- | --- | --- | --- |
| 3 | 16 | 5 | 3 | 66 | 7 |

So the overhead is at the roofline, and the messages were not: 36 ms each. Links over 90 m carried 4% of the bytes and took 16% of the air.
Keeping the trunk off those took healing from about 52 s to 42, which was more than any tuning of the pace had.

## What failed

- **Gaps on a slow radio, and booking its time in the node** (commit `142b0430`). They saved 7% of the bytes on `phone-sos`. But both go by the measured rate,
  and a radio that is held to too low a rate never shows that it is faster. Random world 2392 broke reach on 6 draws of 6, and on none without them.
- **A pace in proportion to the radio's own rate, with a ceiling on the wait.** Nodes that claimed 50 Mbit/s could not come down to 2.
- **More air for a neighbour that lacks more.** In a wave everyone lacks much, and nothing changed.
- **Less status in the radio's queue on full air.** `town-air-full` got worse: SOS 16 s, and reach broken 14,599 times (one run).
- **Pulling status after 2.4 s, not 4.** One run of `town-air-full` gained and another was as bad as before. `phone-surge`'s SOS went from 9.0 to 11.0.
- **No pulls of old messages outside the tree.** It saved 1% of the bytes, and broke reach.
- **Replacing credits on free air.** 5 km of `tidewater-heavy`, thinned to 1,869 phones, one run a row:

  | old messages go by | median | SOS | heal |
  | --- | --- | --- | --- |
  | **credits** | 1.32 | 1.9 | 38.6 |
  | nothing | 2.34 | 3.0 | 32.5 |
  | the link's wait `w`: a quarter of the radio, over 1 + (`w` / 5 ms)² | 1.34 | 4.2 | 38.3 |
  | a third of what the sender's own radio has left of 90% | 1.56 | 4.9 | 39.1 |

  A long path must keep each hop's queue to a few milliseconds, which is less than a link's jitter. So credits and hurry stay for that case.
  The table also prices healing in 32 s: a second on every message.

## Wrong guesses

- **That status which came 27 s late was held by the pace.** Some of it waited to be pulled. A search had found it after another link had announced it,
  so it was taken for backlog, and held up the finds behind it.
- **That a late SOS on a radio told too low a rate came from distrust of its link.** It was the gaps above. Distrust went by lane all the same, which is simpler.

## What is left

In `town-air-full` an SOS can take 14 s. A trunk phone with five or six links sends one burst at a time, and each waits for the air, so one hop can take a second.

`phone-sos` breaks reach on one or two seeds in ten. In the two that were traced, a handful of phones hang on one gateway at the edge of range, and have been cut off for a while.
Three of them then pull from it at once, and its radio is asked for up to 140%. Longer waits and larger windows only moved the failures.
