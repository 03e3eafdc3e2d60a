# The store

## The problem

A relay takes 200 messages a second and syncs ten times a second, in a process that should stay under
30 MB. It must hold 5 million messages, start in 2 s, and answer "how many keys are under this one, and
what is their sum" thousands of times in a reconciliation. It must also know what it has handed over
after the record of that very message has rotted.

## Our own log, or an embedded store

`bench/stores` gives all three the same work: a map by key, a map by id for twins, messages by arrival,
and a mark with each sync of 20. bbolt and Pebble were spared the range sums, which they lack. Pebble had
Bloom filters and a 32 MB cache, and the bodies were mostly zeros, which it compresses. Bodies of 200
bytes, two threads, one run each, on a 32-core EPYC VM at a load of 30 to 55, so trust the ratios of CPU
more than the times of syncs. Resident memory includes about 16 MB that the benchmark has before it
starts, and for bbolt the mapped file, which the kernel could take back.

| | own | bbolt 1.5.0 | Pebble 2.1.7 |
| --- | --- | --- | --- |
| **720,000 stored** | | | |
| CPU for a relayed message, µs | 34 | 193 | 97 |
| bytes written for one | 1,213 | 13,019 | 1,116 |
| peak resident while relaying, MB | 30 | 290 | 50 |
| open after a kill, ms | 73 | under 1 | 234 |
| **5 million stored** | | | |
| CPU for a relayed message, µs | 33 | 208 | 210 |
| bytes written for one | 1,443 | 14,547 | 4,193 |
| peak resident while relaying, MB | 64 | 1,196 | 82 |
| open after a kill, ms | 109 | under 1 | 1,012 |
| mark and sync, median ms | 0.4 | 3.3 | 1.1 |
| `Get` of an old message, median µs | 7 | 25 | 58 |
| filling, messages a second | 64,000 | 9,800 | 24,600 |
| slowest group of 256 while filling, ms | 42 | 2,796 | 104 |
| bytes on disk for one | 406 | 807 | 140 |

Our CPU figure moved between 22 and 42 µs from run to run, and in two earlier fills our slowest group took
102 and 310 ms, its sync included. A whole relay has about 250 µs a message, and either library would take
most of that. bbolt wins on opening and Pebble on space. Neither lets us say what one damaged record costs.
So: our own log.

## Making room for the log

3,000 groups of 6,600 bytes, each written and then synced. Two runs; the last row was in the second only.

| | median, µs | CPU for a message, µs | bytes counted as written for one |
| --- | --- | --- | --- |
| append | 1,251 and 599 | 31 and 18 | 534 |
| `fallocate` ahead | 690 and 851 | 20 and 21 | 534 |
| zeros ahead, 128 KiB a write | 199 and 318 | 8 and 11 | 7,208 |
| zeros ahead, 16 KiB a write | 319 | 11 | 1,498 |

Zeros win, need no system-specific call, and make a full disk show before a message is accepted. The price
is writing each block twice. I had expected that to double the bytes, and the first version showed 13 times.
Writing the zeros in smaller pieces cured most of it, which fits the kernel caching each large write as one
unit and counting all of it dirty at every later touch. I did not check what reached the device.

## The index

These were weighed on paper, and only the last was built.

- All keys in memory: 24 bytes each is 17 MB after an hour and 120 MB at 5 million.
- Sorted runs that are merged: a rank needs a read in every run, a removal needs a tombstone that the sums
  must cancel, and merging has to be paced.
- A B+ tree with only its leaves on disk: one read for any question, and nothing to merge. Keys come nearly
  in order, up or down, so the busy leaves stay cached. Wholly random clocks are its worst case, and
  measured 17 µs of CPU a message against 9.

Twins spoil that, because they are found by id and ids are random: each message would dirty its own page.
Indexing only keyed messages is no way out. A careful client keys every send, and a hostile origin can sign
an unkeyed message twice too. So tags go into the same tree in batches by arrival, with a Bloom filter for
each batch. The filters are half of the memory at 5 million, and I take the search through all 153 of them
to be why a relay's calls take 11 µs there against 6.5. That is a miss of "no slower", by 2% of a relay's budget.
The filters have since [moved to the disk](node-cost.md#taking-the-index-out-of-memory).

A page's checksum is kept in its parent, so a stale page fails just as a damaged one does. That is what
makes a copy of a running node's folder safe. The only cure is a whole rebuild, 10 s at 5 million, with the
node waiting. Each leaf knows its span of the log, so one leaf could be rebuilt alone. That is not done.

## Torn, or damaged?

A hole in the last write may be either. Cutting the log there would let one flipped bit cost saved
messages. Keeping everything would let a mark outlive the exclusions before it. So each group begins with a
seal, only a hole with no seal after it counts as torn, and after such a hole messages are kept and marks are not.

To know which message a hole held, I first thought of putting each record's tag in the next record. That
fails for damage across two neighbours. The mark lists what it hands over instead, at the same 8 bytes a
message, and further from the message.

## What the tests and the benchmark found

- `Get` reported a hole from its own record on, and the scrub then reported the whole hole again.
- A history cursor inside a record looks like a hole. Asking the index whether it was one took 24 ms with
  random clocks. Stepping back in the log instead brought that page of history to 93 µs.
- With the power cut at every step, one message never reached the application. A crash had skipped its
  batch, the application's receipt was unknown as well, and the keeper's `Resume` reported no gap. It now
  reported all history so far as the gap. The test's cuts, seeds and checks stayed as they were. The library
  turned out to drop that gap, so `Resume` now hands such a batch over instead ([review.md](review.md)).

Found by rereading: a key file cut to nothing passed for a first start, and a scrub as slow as the log's
growth would never have come round again.
