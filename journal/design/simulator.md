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

## The model in detail, and its speed, at `e0e69ee6`

A frame that needs `k` tries takes `k` times its airtime from the sender's budget, and then the same
from the receiver's. Each budget is first come, first served, over all links and both directions. The
frame arrives after a further `k - 1` retry waits, the latency and the jitter, and never before the
frame ahead of it. On an idle link with the default radio, a frame of 460 bytes sent over 90 m takes
13.2 ms on average.

A dead link gives its sender no hint. Frames sent into it cost airtime, and leave the queue as they
would towards an idle receiver.

### Where the model has to choose

| case | choice |
| --- | --- |
| Airtime of lost tries | Both ends pay for every try. |
| A frame that waits for a retry | It stays in the link's 16 KiB queue until the last try. Those behind it leave the queue meanwhile. |
| Frames queued when a link ends | Their airtime is not given back. |
| 255 lost tries in a row | The link breaks. |
| A dial | It fails unless the two phones stay in range from its start to its end, and both can hear from the ask on. A refusal is heard after one latency, and any other failure at the dial's end. |
| Frames in flight at a close | They arrive only if they beat the news of the close. |
| A pause shorter than `link_timeout_s` | The paused end learns at its resume that all its links have ended. |
| Scans | Each start gives them a random phase. A phone with no beacon is not heard and pays nothing. One whose radio is off still pays. |
| A hidden buffer | It feeds the link's 16 KiB queue, and counts what is in that queue as its own. What it holds is lost with the link. |
| Rotating addresses | Each phone changes at a phase of its own. A dial needs the address of the moment that it starts. The called node is given the caller's beacon. |
| A stall | Each phone's stalls have a phase of their own. A dial that is asked in one fails if it ends before the stall does. |
| `frame_bytes` over 8,192, `beacon_bytes` over 255 | Nodes are offered only that much. |

### Where it approximates

A phone affects another no sooner than one **lookahead** later: 1 ms, or `latency_ms` if that is less,
but at least 0.05 ms. That is what lets phones run in parallel.

| what | error |
| --- | --- |
| The time of a hop | None, if `latency_ms` is at least 0.05. The receiver's airtime is taken up to one lookahead late, and that time comes out of the latency. |
| `Drained`, when the node may be waiting for it | Never early, and less than two lookaheads late. A link that is kept full reaches 99% of its rate. |
| `Drained`, otherwise | Held back until the node's next frame or scan, as `radio.Limits.WindowBytes` allows. Under half a window may stay unreported until more is sent. |
| A changed beacon, or a phone that has just gone | Scans see it up to one lookahead late. |
| Airtime of retries | Taken together with the first try, not after each wait. |
| Loss between moving phones | The distance is up to 100 ms old. |

### The disk and the application

`internal/lab/simdisk` passes the same conformance test as the real store. A sync takes `sync_ms`, and
covers what was written before it began. A crash loses all else. A sync that is under way finishes
during a pause, but the node hears of it only at the resume, so a crash in between puts a batch in
`held.csv`. With `disk_mb` it gives up messages by [the real store's policy](../../docs/engineer/storage.md#a-full-disk), in no time,
and counts the bytes that a real folder would take. It never fails or rots; the real store's tests cover those.

A phone's key is on its disk: a wipe makes a new one, and a restore brings back the old one. Each
node's monotonic clock has its own origin at every start.

The application takes up to 256 messages at a time with its last receipt. If the disk does not know the
receipt, the application says which ids it has.

Phones share the memory of a message and the result of checking its signature, but only for the very
same bytes. Anything else is parsed and checked in full.

### Size and speed

On a 32-core AMD EPYC virtual machine with 128 GB, with `floodlight sim SCENARIO --out run`, judging included:

| run | machine | time | memory |
| --- | --- | --- | --- |
| `tidewater`, 470 million deliveries, one run | no other work | 229 s | 22 GB |
| `county`, 1.5 billion deliveries, one run | busy, and given 24 cores | 1,625 s | 50 GB at `a1417d6` |

The times are at `9ad6afc`. On 8 cores, `tidewater` took 700 to 820 s, and `tidewater-heavy` 1,720 to 1,880 s. `flood` needs more than 32 GB for `tidewater`.

The disks and the record take eight bytes for each phone and send, and more than 10 billion such pairs
are refused. The rest is the nodes' queues and the collector's slack. The time goes on waiting for memory, so on Linux a large run asks for transparent huge
pages.

All workers meet after each lookahead, and one that has lost its core holds up the rest. On a busy
machine the simulator therefore uses fewer workers. For many small runs, give each one core and run
them side by side, as `floodlight scenario sweep` does.
