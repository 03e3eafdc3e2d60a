# What the fixes after 8177236a cost on the main path

A model timed each commit in turn with `8177236a`, three times each, on a 32-core AMD EPYC VM. All were built without cgo.

    go run ./bench/relay -binary BINARY -for 8s load sends

| figure, in each run | `8177236a` | `af6d8bbc` | `8177236a` again | `ffaca6a9`, with packs |
| --- | --- | --- | --- | --- |
| CPU a relayed message, µs | 234, 254, 139 | 132, 121, 233 | 280, 258, 294* | 125, 250*, 142* |
| sends a second from one client | 1,044, 1,007, 892 | 1,063, 943, 1,012 | 990, 1,044, 648* | 976, 707*, 710* |
| from 64 clients | 6,006, 6,427, 5,671 | 7,603, 5,247, 6,654 | 6,202, 6,213, 3,913* | 6,394, 3,210*, 4,109* |
| a relay's peak memory, MB | 26.5, 26.6, 27.1 | 27.8, 28.2, 27.4 | 26.6, 26.6, 26.6 | 29.1, 28.1, 28.5 |
| peak memory under 64 clients, MB | 32.4, 33.4, 32.9 | 34.1, 33.9, 34.2 | 34.3, 33.4, 33.1 | 34.4, 33.4, 34.0 |

\* The VM waited 16 to 21 s for its host's cores in this run.

A relay's memory rose by about 2 MB. No change of speed shows beyond the noise, though each time the slowest run with 64 clients was the new build's.
A relay's CPU has two levels in both builds, by whether it gets batches.

A later pair of runs, on a quiet host:

| figure, in each run | `8177236a` | `3c308946` |
| --- | --- | --- |
| CPU a relayed message, µs | 254, 303, 259 | 295, 306, 302 |
| sends a second from one client | 956, 887, 1,058 | 866, 923, 993 |
| from 64 clients | 5,727, 5,721, 6,807 | 5,270, 5,965, 5,161 |
| a relay's peak memory, MB | 26.5, 26.4, 26.8 | 28.8, 28.8, 28.8 |

The ranges overlap, but each median is worse: by 17% for a relay's CPU, 3% from one client and 8% from 64.

A last pair, after the reserve could hold SOS and nodes watched their clocks:

| figure, in each run | `8177236a` | `0320589e` |
| --- | --- | --- |
| CPU a relayed message, µs | 225, 130, 230 | 246, 118, 128 |
| sends a second from one client | 1,102, 992, 1,074 | 1,125, 1,002, 1,184 |
| from 64 clients | 6,294, 5,902, 7,647 | 6,865, 5,625, 6,679 |
| a relay's peak memory, MB | 26.6, 27.3, 26.6 | 29.0, 29.7, 29.7 |
| peak memory under 64 clients, MB | 33.7, 32.4, 33.7 | 36.2, 36.2, 36.1 |

Only the memory differs beyond the noise, by about 3 MB. The worst run for a relay's CPU, and for 64 clients, was again the new build's.

Calls, acts and lists were not timed here. [The index](index-of-calls.md#sqlite-in-blocks) has the cost of SQLite.
