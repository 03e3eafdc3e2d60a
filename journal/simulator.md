# The simulator: one radio model, in parallel, without softening it

## The problem

Tidewater is 470 million deliveries, to be run in five minutes with the same record on any number of
cores. The same radio must also run in real time across machines. The headline figure is a sum over
about 300 hops, so an error of 0.3 ms a hop would move it by 0.1 s.

The obvious lookahead is the 10 ms latency, but it is not there. A frame takes the receiver's airtime
straight after the sender's, and the sender's queue drains only when the receiver's airtime is done.
Both couple two phones with no delay at all.

## Options for the lookahead

Only the last was built. The others were ruled out by the arithmetic given.

| option | windows in 125 s | why not |
| --- | --- | --- |
| Put the whole latency before the receiver's airtime, and acknowledge from there | 12,500 | `Drained` is 20 ms late. A window of 5,000 bytes then carries 2 Mbit/s of 20. |
| The same, but the sender guesses `Drained` from the receiver's last known backlog | 12,500 | The news is 20 ms old, so senders can put 50 KB into a swamped receiver where the radio allows 16 KiB. That is softer just where it matters. |
| Hand the frame over 1 ms later, and add that to the hop | 125,000 | 0.3 s across the valley. |
| **Hand it over up to 1 ms later, and take that out of the latency** | 125,000 | Chosen. The hop is exact, and `Drained` is under 2 ms late. |

The sender knows when a frame will leave as soon as it queues it, so the signal sets off then. When the
sender has a millisecond of backlog, the shift is zero. The tests have a saturated link at 99% of its
rate, and the mean of 20,000 lossy hops within 0.07 ms of the formula.

An acknowledgement for every frame would have been one more signal and one more wake-up. The radio
interface lets `Drained` wait while the node is under its window, so frames share one, and it wakes the
node only if the node may be waiting. On town at peak a delivery costs 1.28 frames (two signals each),
0.28 acknowledgements, 0.12 syncs and 0.37 timers.

Faults would have reached the far end of a link a lookahead late, and let a last frame through. So a
dial looks up the next scheduled fault at both ends, with the time that they part and the chance break,
and both ends know from the start when the link goes silent. The nodes never see that time.

## Where the time went

The first run of the real core on town took 39 s on 16 workers: 8.4 µs of work for each delivery, with
a flat profile in which every first touch of a structure was hot. A phone is visited about once in
1.5 ms, and is cold each time. A pointer chase over 512 MB on this virtual machine, with other work
running, took 430 to 570 ns a step with small pages and 280 to 350 ns with huge ones.

The machine was shared throughout. These are CPU seconds for the first 38 s of town, with both builds
running at the same time.

| change | before | after |
| --- | --- | --- |
| Prefetch the next phones, their frames and their nodes' fixed parts (2 workers) | 33.3 | 24.8 |
| Link ends and the log's tail inside the phone, 64-byte signals, one beacon table (1 worker) | 24.6 | 22.6 |

The node's parts are found by reflection at each start, so the core has no hook for it.

I guessed that huge pages would be a plain gain. On town they showed nothing (54 and 50 CPU seconds,
7.4 and 8.3 s of wall time), and tidewater then took 9 s to start. A first touch cost 5 s a gigabyte
with huge pages, which is 10 ms for each, and during a run every worker waits for the one that takes
the fault. Touching the whole heap first, on all cores, takes 4 s for 8.6 GB.

I considered running each node ahead through its next 8 ms of known frames, to visit it a third as
often. The profile put the gain at 10 to 15%, for a second clock in every phone, so I left it.

## Barriers on a busy machine

I thought that a barrier which waits for jobs, with stealing, would be enough: a sleeping worker holds
up nobody. The first tidewater run, on a machine with a load average near 40, spent 2 ms on each window
of the quiet first 20 s. A worker that loses its core *inside* a job stops all 31 others, they fall
asleep, and waking them takes longer than a window.

Now the crew measures the share of its time that goes on jobs, sheds workers under 50% and takes them
back over 60%. On town with 16 workers and a load average of 33, that cut CPU from 45 to 38 s. Wall
time was 4.1 and 5.7 s against 4.7 and 3.8 s, which is no gain that could be told from the noise. What
it buys is that a starved run leaves the cores to others. It is still slow: nothing that meets every
millisecond runs well without its cores.

On a machine with no other work, the first 42 s of tidewater took 15.8, 19.9 and 28.2 s. With regions
half the size and thresholds of 25% and 35% it took 15.8, 23.0 and 26.5 s, so I kept the first settings.
The spread follows the time that the virtual machine waited for its host. In the best runs 27 of the 32
workers were on jobs at any moment, so the barriers are no longer the limit: the 7.5 µs of work for each
delivery is. I had aimed at 90 s for the whole run, and this is about 150 s.

The first whole run, on the busy machine, took 403 s on 10 cores and peaked at 17.7 GB. Of its CPU time,
about half was inside the nodes, 12% waiting at barriers, 10% prefetching, and 5% each went on scans,
the calendar and the record. With the collector's target at 40% in place of 100%, and a later core, the
next run peaked at 13.4 GB, and took 274 s on the 15 cores that it got.

## The disk

A bit and a four-byte log entry for each delivery, over one shared library of messages. Set
reconciliation needs keys in order, and a tree for each phone would cost more than all the rest. The
library keeps one sorted shelf for each kind and second, and a phone keeps only a summary of each shelf.
With 12,000 messages and a warm cache, `Has` takes 15 ns, `Below` 275 ns and `KeyAt` 186 ns
(`go test ./internal/lab/simdisk -bench .`).
