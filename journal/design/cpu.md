# CPU a delivery, and sends a second

## The problem

40,000 real processes broke the deadline for want of CPU. The aim was 0.75 of `b099ad5`'s CPU a delivery, with no slower a
spread. The write-once store had just made it 1.4 to 1.5 times. **At `138770b6` it is 0.92 to 1.01 in a strip of 360, and 1.01 to 1.03 in a valley of 240, so the aim was missed.**

Shares are from `perf` over drills of 50 to 120 phones at 200 messages a second. Pairs ran at once on a 32-core AMD EPYC VM
at a load of 60 to 350. Each is one run, and two drills of one program differ by about 5%. [What a node costs](../../docs/engineer/node-cost.md) has the quiet figures.

## The roofline

| part of a delivery of 180 µs, in a mesh of 100 | share | set by |
| --- | --- | --- |
| the hand-over: two syncs 10%, Go's threads around them 8%, HTTP at both ends 9%, the rest 3% | 30% | how often, 4 to 10 a second |
| waking for frames and timers, with the drill's radio | 25% | how often |
| the signature | 20% | the library, and the size of a batch |
| protocol, store, collector, start | 25% | no one function has 2% |

Work for each message is about 55 µs, and the rest is for each wake-up. A sync that appends sleeps three times, for its data, its size and the
flush, and Go adds as many context switches again. So what is left can be bought only with delay.

## What gained, each by itself

| change | gain | cost |
| --- | --- | --- |
| Segments grow fivefold from 32 KiB, where they were 1/64 of the folder | 165 to 129 µs with no small ones at all. The four that stay take 2% | More of a young folder is in one file |
| Sends yield before their flush | 1.1 sends a sync to 22, and 2.3 times the sends | An SOS waits for goroutines that are ready |
| Filters of tags for the open segment and small files of keys, and totals kept in tables | Its lookups were 40% of a store with no limit, and 4% of a drill, where they are now 2% | Under 1 MB |
| A binary body is not searched for an act | 2.8% | |
| A seal neither hashes nor copies messages | 4% of the store alone | |
| The server's poll of a socket is a raw call | three context switches a hand-over | |
| Lists and buffers are used again | a tenth of the garbage for the hand-over's buffer alone | |
| Under 50 messages a second, an SOS is synced at once | `village`'s SOS p99 in the simulator, 0.36 to 0.32 s over four seeds | A sync for each |

## Second designs, none kept

| design | CPU, beside its control | why not |
| --- | --- | --- |
| Every phone takes batches, and syncs every 250 ms | 0.92 | Only a mesh with slack for that can have it. |
| and every 800 ms | 0.84 | See below. |
| and batches are 120 ms apart | 0.82 | Even this misses 0.75. |
| Three times the garbage between collections | 0.95 | 36 MB, where 30 are allowed. |
| A build guided by a profile | 0.94 and 1.03 | It is within noise, and each build takes 100 CPU-seconds more. |
| The seal overwrites room that the first sync has made | 209 µs a hand-over's syncs, against 238 | It saves 1%, and bytes would change under a copy. |
| Zeros are written ahead of the log, as the old store did | 123 µs, and half the wait | It saves 5%. A slow copy would read zeros and then later records, which is damage. |
| The log and the own file are synced at once | 366 µs a send, against 420. The old store's one overwrite took 158 | A cut between them looks like damage. |

The last three were timed as bare system calls, on ext4 with no journal. They are why one sender in a row gets 0.6 of the old store's rate.

**Spacing by slack looked free, and was not.** A phone's own hand-over delays nobody else, so I let any phone wait 12 ms for each hop of its slack,
up to 600 ms. On three valleys of 704 phones and 8 km, p99 went from 1.42, 1.35 and 1.58 s to 1.57, 1.62 and 1.72. At 6 ms a hop it was 1.53, 1.49
and 1.59. The last phones were in a town, and believed that they had 35 hops to spare. Slack would have to be measured in time. It would also
do little for a full machine, whose nodes already sync only every 300 ms.

The signature library signs in 11 µs where the standard one takes 20, but only with x86 assembly. So the secret key stays with the standard one.

## A line for the inbox

HTTP at both ends was a tenth of a delivery, though a batch was already packed. The client now upgrades its connection, and then sends 18 bytes
for each batch (`c73ac767`). Beside its control, in drills of 66 phones, that took 266 µs to 248. It is one pair. What is left of it is mostly the kernel's two writes.

- **Why an upgrade.** A released node or a proxy ignores the header and answers as before. Where a proxy refuses it, the client asks again plainly, and keeps to that. A request with an endless body would be refused by a released node.
- **Why the node does not push.** A batch counts as handed over before it is written, so each must follow the receipt of the last.
- **The cost.** The gate cannot take such a connection back, so there are at most two. A stop must wait for them itself, or it would lose a batch that was being synced.
- **What a review found.** A read deadline of 80 s ran while a request waited, so a node that was paused for longer said that it was closed, and `Consume` ended. Only the time between requests is limited now (`TestRequestOnALineOutlastsAPauseOfItsNode`). The gate added up all of a line's waits, and so at its cap cut off a healthy reader in the middle of a batch (`TestEachBatchOnALineHasItsOwnGraceAtTheCap`).

## A slow disk rests

When syncs took longer than their spacing, a node kept the disk busy all the time. A send waited for one hand-over's two syncs, and then shared another's.
Now, after two slow syncs, the disk rests for as long again, and a send that comes meanwhile goes without a hand-over (`df00fc7f`).

Two strips of 360 phones ran at once for 66 s on one disk, on a machine that ran nothing else, three times in turn. The later commit has the line too.

| | `7c5e9c0` | `c73ac767` |
| --- | --- | --- |
| spread p99, the worse strip | 1.24, 1.20, 1.80 s | 1.00, 0.64, 1.41 s |
| save p99, a status's wait included | 0.74, 0.85, 1.08 s | 0.67, 0.52, 1.01 s |
| CPU a delivery | 203 to 220 µs | 177 to 211 µs |

A disk of 8 ms never rests, and a simulated valley's record was the same byte for byte. One that is slow and not shared pays: a hand-over comes up to
one sync later, and at most 1 s. The drills at a load of 200, below, were not run again.

## Third designs, none kept

| design | result |
| --- | --- |
| A build guided by the profiles of 66 nodes | 1.04, 1.01 and 1.00 of the CPU. |
| After a sync that answered a crowd, poll the sockets before the next begins | 17.0 and 18.5 sends a sync, against 17.0 and 17.3. |
| Two signatures in one equation | 27.7 µs each against 31.1, or 24.1 against 25.1 for a known origin. Each would be unpacked twice, so it was not built. In 32s they take 16.3 and 13.3. |
| Keeping freed memory from the system | Not built: `madvise` is under 0.1% of a drill. |

**One sync for a hand-over must weaken a guard.** With the mark in the same sync as its messages, a hole before a mark is either a torn write that was never
answered, or damage to a batch that was. The disk looks the same. Taking it for the first can repeat a batch, and for the second asks for a resume after a plain power cut.

With side lanes forced on and seven origins in eight unknown, the peak of a drill of 90 phones is: signatures 25%, syncs 12%, the drill's own process 13%,
Go's scheduler and monitor 11%, and the collector 7%. The largest maker of garbage is the signature library. In a plain drill of 66, a node woke about 3,300 times for
3,320 messages, and a third of those were for frames with no message. Fewer of them is the largest lead that is left, and it is a change of the protocol.

## The last profile, and the floor

These are `perf`'s shares of whole drills of 80 s at `e8d83fd4`, on a busy Xeon. They replace the first table for that commit.

| part | valley of 120, 128 µs | strip of 90, 176 µs |
| --- | --- | --- |
| the signature | 31% | 33% |
| protocol | 15% | 14% |
| store, of which sealing is 3% | 13% | 10% |
| a node's wake-ups: poller, scheduler, pipes and timer | 12% | 14% |
| writes and syncs, with Go's monitor thread | 9% | 9% |
| the node's HTTP and line | 4% | 4% |
| the collector | 5% | 3% |
| the drill's own process | 10% | 11% |

Starting, the seconds with no traffic and writing the record are a tenth, spread over those rows. At the peak, the valley's median node woke each second about
37 times for messages, 13 for other frames, 15 for the radio's `Drained`, and 5 for its timer, and it synced 5 times.

On the quiet EPYC a known origin's signature takes 36 µs alone, 21 in eights and 19 in 32s. So with this library, the signature, the drill's process, the fixed tenth and
the kernel's part of five hand-overs a second are over half of today's cost. To reach 0.75, all the rest would have to halve, and no function in it has 1%.

| kept | gain by itself | cost |
| --- | --- | --- |
| The last 512 or so origins stay unpacked, in a map (`c700d83f`), and a batch hashes a message once (`376966d9`, 0.5% by the profile) | Among 360 origins, 27.4 to 21.3 µs a signature in eights, and 41.5 to 36.5 alone. Among 4,096, nothing (medians of five). Two pairs of drills of 360 gave 0.99 and 0.90 | 0.4 MB of heap. In 32s among strangers, 25.9 to 27.9 µs, which is within the runs' range |
| One read of the clock for a radio's events, and one allocation for a message that is handed over | 0.3% by the profile. Not timed alone | |
| The drill's radio visits only the nodes that it owes events (`209fc034`) | 0.3% by the profile. Not timed alone | |

All of them together gave 0.97 in a strip of 240, and 1.00 in the valley, in one pair each. That is within the noise of two drills, whose trees differ. The old cache had a slot for each first byte
and waited for a second sight, in the belief that unpacking costs extra. But a batch unpacks each key anyway, and one stranger made it drop the tables of all the others.

## Fourth designs, none kept

Spread is the simulator's mean p99 over the seeds, for the strip of 360 and a valley of 704 phones and 8 km. A phone's *lead* is the longest path less its own longest way, in hops.

| design | spread | syncs | CPU, beside its control |
| --- | --- | --- | --- |
| Batches are held for 100 or 200 ms, not 40 | 0.05 to 0.08 s more in a drill | | 1.01 and 1.01, on a full machine |
| Convoys: a message that joins a long path waits 40 or 100 ms for one that comes through (`4da6dce7`), with the next row | strip, 6 seeds: 1.28 to 1.29 and 1.30 s | | 0.98 and 0.99, on a full disk |
| Phones on the long path sync by their slack too (`3c55646e`) | 16 and 20 seeds: 1.26 to 1.28 s, and 1.37 to 1.37 | 11 and 8% fewer | 1.01 and 1.02 |
| Every phone syncs each 60 ms, and 8 more for each hop of lead, up to 300 (`4da6dce7`) | 1.26 to 1.25 s, and 1.37 to 1.37 | 13% fewer | not timed |
| each 100 ms, and 10 more, up to 500 | 8 seeds: 1.27 to 1.32 s, and 1.45 to 1.59 | 36% fewer | not timed |
| each 60 ms, and 10 more, up to 500 | 1.27 to 1.28 s, and 1.45 to 1.55 | 25 and 19% fewer | 0.99, one after the other |
| `GOGC=300` | | | 1.01, and 35 MB |

- **Longer batches save little,** since a frame holds ten messages whatever the wait, and eight signatures have most of a batch's gain.
- **Convoys are there already.** Links keep order, so each retry gathers the messages behind it.
- The third and fourth rows cost no spread, and would spare a shared disk. Their CPU could not be told from noise, so the protocol was left alone.
- **Not built: syncs that Go's runtime does not see.** Its monitor and the second thread are about 4%. `io_uring` would remove that, but Android does not let an app use it.
- **Not built: a radio that wakes no node for `Drained`.** That is a fifth of a drill's wake-ups. The LAN driver has none, so it would only flatter the drill.

At 22.5 nodes a core, the strip took 1.05 to 1.08 times the simulator's p99 in four runs of six. It took 1.19 and 1.41 times in the two in which the host took back 17 and 11% of the cores.

## Wrong guesses

- **That density was a matter of CPU alone.** Three drills with 840 nodes on one virtual disk had a p99 of 2.7 to 3.5 s against the simulator's 1.5, with
  their cores 65 to 82% busy. `b099ad5` had 2.0 to 3.2 s. With 360 nodes on that disk it was 1.5 to 1.6 s. A node asks for up to 20 syncs a second.
- **That a filter changes no behaviour.** Its hash had a random seed, so the reads of a model life differed from run to run. One such life then found a real bug, in [forgetting](store-model.md).
- **That a smoothed rate could say when an SOS may have its own sync.** It lags, so each burst began with 35 more syncs. A leaky bucket of three messages does not.

On a machine at a load of 200 to 350, drills of the new store had SOS take over 5 s to save, in all three pairs, where `b099ad5`'s did not. A save
there waits for the CPU after each of the disk's answers, and it has about twice as many.
