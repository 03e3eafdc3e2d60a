# A second parent along the longest path

## The problem

`tidewater` took 5.4 to 5.9 s on a floor of 3.3 s, and tuning the tree had gone flat. These are `bench/gap`'s means over the slowest
fortieth at `7fbccfa`, in milliseconds. The *quick valley* is the whole 30 km with its towns thinned to 40 neighbours, no boats,
and 15 s of traffic. It takes 80 s on 8 cores. The *thin valley* is the same with its boats and all 60 s.

| | quick valley, seed 11 | `tidewater`, seed 12 |
| --- | --- | --- |
| Spread | 5,270 | 5,692 |
| Roofline, over any phones in range (hops) | 3,943 (275) | 3,755 (262) |
| The same over the links that were up (hops) | 4,282 (308) | 4,185 (304) |
| Hops taken | 326 | 322 |
| Retries, and waiting behind them | 694 | 678 |
| Radios' queues | 178 | 433 |
| Waiting to be pulled | 50 | 313 |
| The last phone's sync | 109 | 134 |

So the choice of links cost about 0.4 s, the tree over them 0.25 s, and retries 0.7 s. The roofline's own hops are long, and lose up to a
fifth of their frames. One chain cannot escape that: a hop of 120 m takes 16.6 ms on average, and one of 95 m takes 14.2, which is only 8% more for each metre.

Two chains can. In a model of 300 hops with the radio's jitter, retries and ordering, the median was:

| shape | ms |
| --- | --- |
| one chain | 4,536 |
| two chains that meet every 10 hops, or every 3 | 4,350; 4,171 |
| a way round every second phone | 4,215 |
| a way round seven phones in ten, or round all | 4,192; 4,088 |
| two phones at each hop, fully crossed | 3,991 |

That is more than perfect links could gain, and it also hides a broken link. Flooding among all tall phones (`BRAID=25`, an earlier trial) gained 0.3 s for
0.24 of airtime, because it took in five lanes' trunks and had to make do with the links that happened to be there.

## Options

The commit "Try planned links and second parents behind switches" has the first versions, and `bench/shape`, which stops a run and draws
messages along its longest path. Below is its time at 40 s on the quick valley with no traffic, one run a row. Rows that should be alike differ by 60 ms.

| design | ms | hops | dials a phone |
| --- | --- | --- | --- |
| as it was | 5,082 | 329 | 5.4 |
| no tolls at all | 5,133 | 326 | 4.6 |
| beacons compared at their own heartbeat | 5,125 | 332 | 5.4 |
| and second parents | 4,544 | 326 | 6.5 |
| and planning two links together | 4,607 | 326 | 7.2 |
| and planning with no limit to the depth | 4,498 | 320 | 7.1 |
| second parents, and retries weighed at 0.4 of what they were | 4,476 | 315 | 5.4 |
| the same, with planning, and fewer dials off the path | 4,472 | 317 | 5.5 |
| the same without planning | 4,563 | 317 | 4.5 |
| and only second parents that are no farther from the root | 4,661 | 322 | 4.3 |

**Planning a path's links together failed.** Each beacon said how much nearer the root its sender could be, counting what the phones that
it heard could save in turn. The best hop is 14 m longer than a usual one, so a plan must be seven links long to save one hop. Word
travels a hop for each beacon, which is 2 to 3 s, and the dials then follow one another at 2 s each. By then the path has moved. It saved
three hops at most, for a fifth more dials, and a third of the path was always waiting on a promise.

With traffic, each change by itself:

| quick valley, seed 11 | p50 (s) | p99 (s) | airtime ratio | slots a phone |
| --- | --- | --- | --- | --- |
| `7fbccfa` | 3.91 | 5.26 | 1.612 | 11.7 |
| quicker syncs at the ends, lighter weight on retries, no `second_way` dials | 3.76 | 5.10 | 1.607 | 9.9 |
| and beacons compared at their own heartbeat | 3.75 | 5.07 | 1.611 | 9.2 |
| and second parents | 3.40 | 4.58 | 1.698 | 9.7 |
| and no push from one parent to the other, and [strong signals for leaves](bytes.md) | 3.45 | 4.59 | 1.645 | 9.7 |

The second parents' copies weigh 2.5 times as much there as in the full valley. A toll of 12 hops in the side lanes keeps the boats' backlog off
the spine. In the thin valley it took the 95th percentile in the 5 s after their return from 5.21 to 4.86 s, and added a second to the heal time.
A low credit for the spine's phones gained nothing more.

At full size, seed 12 went from a p99 of 5.54 s to 4.72 s with second parents, and its median from 4.07 to 3.49 s. The rows below also have the
[savings in bytes](bytes.md), and the later queue order and link planner. Every run kept every promise and refused nothing.

| `tidewater` | p50 (s) | p99 (s) | watched p99 (s) | airtime ratio | heal p99 (s) | slots a phone |
| --- | --- | --- | --- | --- | --- | --- |
| `7fbccfa`, seeds 11, 12, 14 and 15 | 4.07 to 4.23 | 5.54 to 9.31 | 5.28 to 5.36 | 1.548 to 1.593 | 10.8 to 13.8 | 13.5 to 14.7 |
| seed 12, which was tuned on | 3.55 | 4.70 | 4.47 | 1.493 | 11.2 | 11.0 |
| fresh seed 31 | 3.64 | 4.75 | 4.59 | 1.510 | 11.3 | 10.8 |
| 32 | 3.55 | 5.46 | 4.47 | 1.500 | 12.0 | 10.9 |
| 33 | 3.53 | 5.00 | 4.43 | 1.524 | 13.4 | 11.0 |
| 34 | 3.62 | 4.85 | 4.54 | 1.524 | 11.1 | 10.8 |
| 35 | 3.38 | 4.52 | 4.42 | 1.499 | 11.8 | 10.9 |
| 31 as shipped, with no detours for a signal in the side lanes | 3.59 | 4.63 | 4.51 | 1.513 | 11.2 | 10.9 |

The target of 4.8 s is met on two of the five fresh seeds, and the median is 4.85 s. In each of the other three, [single phones](#single-phones) that had to dial set the p99.

With 2 KB bodies, on 14 km, a run with the spine and one without had the same SOS p99 (5.2 and 5.3 s) and heal time. A strained radio has no second parent.

## Why `county` had got worse, and slots had risen

Side lanes had made a link's distance depend on its round trip. Under load those grow everywhere at once, and 200 hops from the root the sum
moves by several hops in a second. A node compared its distance now with beacons up to 3 s old, so every phone in the region saw a short cut, and
dialled. Each callee closed a spare link to make room, which was often a side lane's, and sometimes a phone's last. One boat with 90 phones in range lost three
links within a second, and was 5 s late.

| `county`, 14 km thinned, seed 11 | short-cut dials | evictions | spread of the slowest fortieth (s) |
| --- | --- | --- | --- |
| `7fbccfa` | 25,800 | 28,578 | 4.42 |
| comparing with the least of four recent distances, lighter weight on retries, fewer dials off the path | 6,949 | 8,240 | 3.48 |

That needs no change to the beacon, but hides every real gain while distances fall, so the spine was 0.2 s slower at 30 s. Comparing with the distance of two
heartbeats ago took a dial a phone more. So the beacon names its heartbeat, in a 21st byte. On 20 km, slots went from 15.6 to 12.1.
The whole `county` needs 50 GB, and was not run for this entry. Its hops are the side lanes', which are still a sixth more than the links allow. On 20 km its p99 stayed
near 9 s, all from one phone whose only link broke.

## Single phones

One phone that is cut off for 2 s holds up a hundredth of a minute's messages, so these set the p99 on half of the seeds. `bench/gap -steps` lists them.

| kind | delay | what was done |
| --- | --- | --- |
| A link breaks on the longest path | 0.3 to 0.6 s, for everyone beyond | The second parent hides it. |
| A walker in a crowd loses its links one by one, and dials nobody, since its scan filter hides its own piece | 1.5 to 2.5 s | A phone that is losing links keeps its scans open. |
| A phone closes all its links at once, which looks like a false alarm of starvation; or the one phone at a fringe's neck keeps swapping | 1.5 to 5 s | Left to the [planner](link-planner.md). |
| A boat drifts out of range of all its three links within 0.2 s | 3 s, on seed 32 | Nothing yet. Untried: dialling when a link's retries rise. |
| The only link to a phone breaks | 1.5 to 3.5 s, and as much again for each dial that fails | Nothing. It gave 8.7 s on seed 11, 8.6 s on a run of seed 12, and the misses on 33 and 34, and flooding would wait as long. Untried: letting both ends' dials race. |

Aiming for one more link on a phone whose links keep breaking cost 1.7 slots in a small valley, and gained nothing that we could measure.
Nor did pulling after 60 ms at the phones with no slack.

## Wrong guesses

- **That tolls hid the shortest ways.** Without them the path was as long. It was the weight on retries, which made a link at the edge of range 1.6 times as dear as a short one,
  where it takes 1.3 times as long. With no weight at all the spine was 0.1 s slower.
- **That a phone could find the spine by its own slack.** Heights take seconds to reach the root, and the span seconds to come back. When the far end got shorter, a third
  of the spine let go. Now each parent names its heirs, from heights that are equally old.
- **That an heir should wait for two unbroken seconds.** Any change of parent upstream breaks the word for a moment, and far from the root that left none on the spine.
- **That small meshes would miss the `second_way` dial** that every relay made, and that the spine replaces. At first `flotillas` did, with a mean p99 of 2.5 s against 1.9.
  With the planner's later fixes it was 1.69 s without and 1.63 s with, over 48 seeds, for 0.4 slots. `village` (160 seeds), `leipzig` (32) and 2,555 random worlds showed no loss.
- **That heights were good enough for slack.** They went up one hop a second, so the very last phones believed that they had 20 hops to spare, and synced every 250 ms.

## What is left

About half of the spine has a second parent that is as near the root as its first, and a quarter has one that is a hop farther. The model gives 0.1 s more for all
of it, and 0.1 s for a full ladder. A root near one end makes the tree's longest path run out along one bank and back along the other, and moving the root was not tried.
