# Measuring the whole node

## The problem

The earlier benchmark ran the library with an application inside it, and gave 0.9 times a bare relay. That
flattered the node twice. Users run the command and read over HTTP, and the bare relay lacked the node's
[raw socket calls](node-wakeups.md). So the benchmark now starts the real command, reads its costs from the
kernel, and runs both kinds of bare relay. The first result was 434 µs against 397 and 276: 1.09 and 1.57.

The drill mattered more, with 250 µs for node, radio and application together. A profile of 60 nodes on 4 cores
at peak gave about 189 µs a delivery in the nodes:

| part | share |
| --- | --- |
| the signature | 38% |
| Go's scheduler and poller | 14% |
| HTTP | 12% |
| Go's monitor thread | 10% |
| syncs | 9% |

Alone on a core a node mostly pays for waking up, and the signature is a quarter. Packed, the signature comes first.

## Three changes

**The signature.** The standard library took 56 to 70 µs in a loop, and curve25519-voi 38 to 45. It uses AVX2, and
a cofactored check with half the doublings. Against it: its last commit that we could fetch is from 2023, and it
accepts a slightly different set of signatures, so its rules are now part of the wire format. Signing stays with
the standard library. Its gain on ARM is unmeasured. I did not try batch verification, which would hold up the way forward.

**Timers.** I set out to merge the core's 100 ms tick with the keeper's 100 ms sync. That would have saved one
timer of two, and changed the protocol's timing. But a Go timer is dear in itself: the poller rounds its wait
down to a millisecond and so wakes twice, and the monitor thread sleeps only until the next timer. A `timerfd`
in the poller avoids all of that, for every timer, with no change to the core. The catch is `testing/synctest`,
whose clock the kernel does not know, so the alarm uses a Go timer under a fake clock.

**Raw calls for HTTP,** as the radio has.

Side by side on the busy machine, one run each:

| | alone, µs | switches a message | idle, % | in a drill of 25, µs |
| --- | --- | --- | --- | --- |
| before | 416 | 2.6 | 0.252 | 255 |
| new signature library, raw HTTP | 415 | 2.5 | 0.242 | |
| raw HTTP, timers | | | | 249 |
| all three | 387 | 1.9 | 0.203 | 233 |

The second row nearly made me drop the library: with cold caches it gained nothing that I could see. The drill
showed the reverse, with the timers worth little and the library most of the gain. So both stayed. The drill's
figure includes the quiet three quarters of its run.

On a quiet machine, alternately, three runs each:

| | before | after |
| --- | --- | --- |
| CPU a message, µs | 275, 254, 254 | 204, 221, 212 |
| the raw bare relay, with the new library in both | 159, 158, 158 | 147, 161, 155 |
| idle, % of a core | 0.131, 0.115, 0.118 | 0.097, 0.116, 0.110 |
| filling, messages a second (an earlier series) | 11,076, 10,633, 12,481 | 17,747, 15,572, 17,324 |

The idle gain is within the noise, and idle was never a miss there: the 0.26% had been the busy machine.
That earlier series was useless for relaying. Its old node made no links with the new neighbours, the
wire having changed in between, and showed a fine 8 µs a message for carrying nothing.

## Left alone

- Five syncs a second instead of ten would halve the HTTP and the syncs, and add up to 100 ms to every delivery.
- A sync still wakes the monitor thread. Linux's asynchronous fsync would avoid that, but would move the cost to a
  kernel thread where the benchmark cannot see it, and would need a second path for durability. Not built.
- An HTTP send costs 0.7 ms of CPU, and 1.6 ms on the busy machine, of which the monitor was 21% and the sync 16%.
  None of the changes moved it. No phone makes 200 sends a second.
- The export holds every call, because it sorts them.

## Memory

The index adds under 4 bytes a message, and Go's collector lets garbage grow as large as the live heap, which
doubles that. A low fixed `GOGC` would collect a young node's small heap about every second. So the command sets
the percentage after each collection, to allow 3 MB of garbage ([now less for a small heap](store-costs.md)), and never under 25%. I did not run an hour with
the default beside it.

I lost an hour here. The first true hour showed a beautifully flat 18.5 MB, and I wrote it into the docs while it
ran. At its end the benchmark said that 0 of 720,000 messages had arrived: I had built it before a change to the
wire and the node after, and they never linked. A 20 s run peaks at 20.5 MB, which should have told me. The benchmark
now fails early without links, and prints the count of messages with each sample.

At commit 471f53c, at ten times the rate, memory went from 23.8 MB after 44,000 messages to 26.9 MB after 704,000,
with a peak of 27.6. That is under 30 MB, and not flat.

## Five million

Relaying cost 15 to 19% more than on an empty node. I blamed the cache misses of searching 153 Bloom filters, and
interleaved them in eights. The gap stayed at 14%. Profiles of the two nodes then showed the cause: at one false hit
in 1,000 a filter, about one message in seven reads an index page, and that read wakes the monitor thread too.

| filters (busy machine, one run each) | 5 million, µs | empty, µs | more | peak, MB |
| --- | --- | --- | --- | --- |
| 16 bits a tag, interleaved | 397 | 348 | 14% | 48 |
| 24 bits | 331 | 307 | 8% | 54 |
| 24 bits, interleaved | 317 | 302 | 5% | 55 |

The last never went into the product: it made memory grow faster, and the hour had only 2.4 MB to spare.

## Taking the index out of memory

The first true hour that carried traffic went from 23.4 MB after five minutes to 26.3, with a peak of 28.0. The
index explains most of that: 2 bytes a message of filters, and almost 2 of leaves. The two misses at 5 million had
the same root, so bigger filters would have bought one target with another.

| option | verdict |
| --- | --- |
| 24-bit interleaved filters in memory | 5% more CPU, as above, and memory grows faster |
| a fixed heap goal, so that garbage gives way to the index | flat only because the node starts fat; not built |
| one map of tags on disk | every message would dirty a page of its own; not built |
| filters read from the checkpoint | it is renamed over while open, which Windows may refuse; not built |
| filters in a file of their own, one row for all batches | built |

With it went three smaller changes. A read that the kernel has cached bypasses Go's scheduler. Pages are 8 KiB, which
halves the leaves. And leaves are kept by value, with no pointers: I guessed that the slow pages of history were
those that met a collection of 80,000 leaves on the node's one thread. The p99 did come level, but I made the changes
together, so the guess is not proved.

Alternately on a quiet machine, three runs each, with commit b47c499 as before:

| | before | after |
| --- | --- | --- |
| relaying at 5 million, more than on an empty node | 27, 20, 21% | 8, 4, 6% |
| history's p99 at 5 million, ms | 3.18, 3.22, 2.83 | 1.79, 2.02, 1.90 |
| the same on the empty node | 2.07, 1.88, 1.68 | 1.76, 2.20, 1.93 |
| peak at 5 million, MB | 48.6, 47.9, 48.3 | 27.5, 27.7, 28.5 |
| the store alone, filling 720,000 in order, thousands a second | 193, 211, 202 | 139, 177, 174 |
| the same with random clocks | 83, 105, 92 | 79, 74, 71 |

So the store alone fills more slowly, by about a microsecond a message, where a signature takes thirty.
I expected the read of a row to cost 2% of a relay. In a loop it is that cheap, but in a node that sleeps between
messages the gap is 3 to 21 µs, and as large with 100,000 stored as with 5 million. Reading the rows of a whole group
at its sync would warm them, but a record's kind would then be unknown when it is appended. Not built.

Two true hours afterwards went from 22.6 to 23.9 MB and from 22.9 to 23.8. That is a third of the growth, and still not flat.

Those hours alarmed me with CPU ratios of 1.81 and 1.94 to the raw bare relay, after 1.68 in the first. They had run at
different times on a busy machine. Side by side there for four minutes, the old node took 295 µs and the new 301 and 307,
with ratios of 1.71, 1.80 and 1.82. On the quiet machine the ratio went from 1.28 to 1.35 before, to 1.37 to 1.42
after all of that day's changes. So the machine is most of it, and a few percent are real.

## The interfaces

The worst gap was a page of 1,000 over HTTP: 14.8 ms against the library's 1.7. The server read four messages at
a time to bound its memory, and each read of the log took 32 KB. A step is now bounded in bytes instead, and the page
takes 5.9 ms. All of history gained less, from 1.42 s to 1.14.

Inputs that nobody had tuned for showed more. Three runs each, alternately, in milliseconds:

| | before | after |
| --- | --- | --- |
| HTTP, the newest 1,000 of 2 KB in Chinese | 41, 61, 46 | 21, 34, 26 |
| `floodlight history`, 20,000 of those | 1,435, 1,577, 1,363 | 724, 731, 710 |
| `floodlight history`, 200,000 of 300 bytes | 1,987, 2,464, 1,961 | 1,402, 1,548, 1,503 |
| a stream of those (the later figures are from another series) | 2,013, 2,211, 2,122 | 865, 1,056, 1,274 |

A step read 64 messages and threw away what did not fit, the client waited for each page, and a stream flushed every four.

The worst I nearly missed. A second `Resume` with 200,000 ids took 1.4 s against the first's 0.15. I blamed the recount
of a page at each removal, removed that, and got 1.1 s. With a million ids it took 35 s, with the node frozen: clearing
the exclusions began from the top at every turn, and crossed all the leaves that it had emptied. It now takes 0.8 to 1.3 s.

A profile of HTTP sends at 200 a second was flat, so that cost stays.

## Filling

My first check of the order counted 19,992 of 20,000 SOS as late. The check was wrong: the scheduler gives status
one turn in nine on purpose, and I had counted every SOS after the first status.

With 30-byte bodies the fill reached 79%. The benchmark was asking for the node's status 50 times a second over the very
link that it measured. With that on a Unix socket, the old node and the new both reach 81%.

Checking signatures in batches took an unlimited link from 67, 59 and 59 Mbit/s to 96, 81 and 73. I wanted to add
delay to the link as well, but the kernel had no `netem`.

## Gossipsub

A trial with 12 nodes of degree 4 at 100 messages a second gave 0.50 of the CPU and 0.33 of the bytes, right at
the targets. At the stated degree of 6 and 200 a second it is 0.22 and 0.21. Gossipsub sends a copy on nearly every
link, so the margin depends on the degree. One thread a process helps gossipsub more than us, so that row comes first.
