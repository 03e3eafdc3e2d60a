# A full node's memory, and a lone sender's syncs

All figures are from a quiet 32-core AMD EPYC VM with ext4, three runs of each commit in turn. "Now" is a little before `e1c78410`.

## Memory

A full node with cgo peaked at 30.1 to 30.8 MB, where 30 are allowed and `7c5e9c0` had once shown 28.7 to 29.5. Nothing leaked.

| resident | MB |
| --- | --- |
| the program's file and libc, of which 18.3 are mapped as it starts, 64 KiB around each page that is touched | 20.4 |
| the heap, of which 2.3 to 3.0 are live. A fifth of that is Go's own, for 32 cores | 6.9 |
| the runtime's tables, and data | 3 |

The first moves by half a megabyte from build to build and run to run. No one owner has over 0.25 MB of the live heap. That leaves the garbage.

| garbage allowed; six nodes each, by `bench/relay -for 68s -rate 800 -bounded -max-bytes 20000000 load` | `7c5e9c0` | now | CPU a message now, for a relay that gets batches |
| --- | --- | --- | --- |
| 3 MB | 29.5 to 30.5 | 30.4 to 30.9 | 75 µs |
| 2 MB | 28.6 to 29.5 | 29.1 to 30.0 | 78 µs |
| 1.5 MB | 28.1 to 28.7 | 28.8 to 29.3 | 82 µs |

The last is chosen, but only while the live heap is from 2 to 4 MB. A smaller one fits anyway, and a larger one cannot. The CPU figures are of one to three runs each.
So built, four runs at a load of 60 peaked at 29.3 to 29.8, where two had given 30.9 and 31.6 before.
The store's writers also reuse their buffers, and a file of keys is no longer buffered twice. Those had made about a tenth of the garbage, and were not timed apart.

Unmapping the pages that only the start touches would lower the figure and free nothing, since the kernel shares them and may drop them already. It was not built.

## A suspected regression

Figures from different days had bulk reads 1.5 times slower than at `7c5e9c0`, and filling at 0.75. No code that reads a new folder had changed. Side by side, by `calls` and `fill` on tmpfs:

| | `7c5e9c0` | now, with 2 MB of garbage |
| --- | --- | --- |
| 200,000 of history, by the library | 354 to 422 ms | 409 to 483 ms |
| over HTTP | 614 to 819 ms | 659 to 868 ms |
| by the command | 774 to 1,090 ms | 796 to 1,099 ms |
| the inbox over HTTP | 721 to 817 ms | 569 to 684 ms |
| filling, a second | 26,400 to 33,100 | 22,200 to 28,600 |

One commit varies by a quarter or more from run to run, which is most of what was seen. The medians of history are 1.09 to 1.15 times as long, with ranges that overlap.

## A lone sender

A send syncs its own file and then the log, so one client gets 0.6 of `b099ad5`'s rate. A loop of bare calls, with 430 bytes each, gives:

| | a second | would make a lone sender about | why not |
| --- | --- | --- | --- |
| in turn (kept) | 1,900 to 2,400 | | |
| both written, and then both synced | 2,700 to 3,700 | 1.15 times as fast | A power cut can leave a message in the log and half of it in `own`, which is also what damage leaves. With the log first, 3 lives of 150 counted damage in a sound folder. |
| one sync | 4,500 to 5,000 | 1.3 times | A saved message would have one copy, and one bad sector could take it. |

The gain is a sixth of a millisecond for each send, which did not seem worth a start that takes some damage to `own` on trust.
