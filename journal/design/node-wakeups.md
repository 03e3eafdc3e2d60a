# What a real node pays for: wake-ups

## The problem

A relaying node should cost at most 1.5 times a bare relay, and an idle one 0.2% of a core. A signature
check is about 50 µs, and the bare relay costs 350 to 450 µs a message on our VM, so nearly all of it is
waking threads.

All figures are from `go run ./bench/relay`, on a 32-core AMD EPYC VM that was busy with other work
(load 10 to 45). Compare within a table, not between them.

## The host: one mutex

The core is a state machine that takes one call at a time. The usual Go host is a goroutine that owns
it, fed by channels. That costs a second wake-up for every frame, so I did not build it, and have no
figure for it. Instead the radio's reader takes a mutex, runs the core, and writes to the next links
itself. Only the sync runs elsewhere. There is one timer, moved only when the deadline comes earlier;
the store's scrub rides on it.

The first run gave 565 µs against 457 µs (1.23), which met the target. Idle was 0.57%, which did not.

## Go's monitor thread

I had expected one context switch a message, and saw 6.1. Four seconds of `strace` on the idle node
showed 193 `futex` and 155 `nanosleep` calls for 172 reads and writes. The runtime's monitor sleeps while
the process is idle, the first system call wakes it, and it then polls until it is sure that it can sleep
again. A node is idle between any two messages, so it paid that every time.

Our socket calls cannot block, so they need no watching. Six runs side by side, 20 s each:

| socket calls | GOMAXPROCS | node, µs | bare, µs | ratio | switches a message | idle, % |
| --- | --- | --- | --- | --- | --- | --- |
| ordinary (commit "Measure a relaying node beside a bare relay") | 32 | 493 | 365 | 1.35 | 6.1 | 0.52 |
| raw on TCP | 32 | 368 | 381 | 0.97 | 2.7 | 0.65 |
| raw on TCP and UDP | 32 | 354 | 371 | 0.95 | 2.5 | 0.25 |
| ordinary | 1 | 447 | 357 | 1.25 | 5.5 | 0.43 |
| raw on TCP | 1 | 341 | 349 | 0.97 | 2.7 | 0.41 |
| raw on TCP and UDP | 1 | 337 | 354 | 0.95 | 2.6 | 0.21 |

One ordinary call in a wake-up is enough to pay the whole price, which is why idle gained nothing until
the beacons were raw too. I chose raw calls for both, in `internal/socket`, on 64-bit Linux; other systems
keep the ordinary ones. The bare relay keeps them too, so a ratio under 1 says that it could use the same
trick, not that the protocol is free. The library leaves GOMAXPROCS alone, since the process is not ours.

## What did not help

I guessed that the scrub's one ordinary read a second was the rest of the idle miss. Without the scrub,
idle was 0.29%; with it, in a run alongside, 0.28%. What remains is about 14 arrivals a second, a beacon
and a heartbeat from each of 7 neighbours. On a segment of 30 nodes with multicast it was 0.34%. Slower
beacons would cut it, but merges wait for beacons, so I left the miss.

## What the benchmark found besides

To see an hour's memory in two minutes I ran 6,000 messages a second. Only 315,649 of 720,000 were handed
over: 256 every 100 ms. After a full batch, the keeper began a plain sync before the application's next
Take arrived, and that Take then waited out the spacing. With a full batch exempt from the spacing, all
720,000 were handed over. Resident memory went from 20 MB after 240,000 messages to 24 MB at the end, and
the store's index was the largest part of the heap. The run before that change peaked at 28 MB.
