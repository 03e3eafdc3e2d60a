# What the fixes after 8177236a cost on the main path

A model timed `af6d8bbc` in turn with `8177236a`, three times each, on an idle 32-core AMD EPYC VM. Both were built without cgo.

    go run ./bench/relay -binary BINARY -for 8s load sends

| figure, in each run | `8177236a` | `af6d8bbc` |
| --- | --- | --- |
| CPU a relayed message | 234, 254, 139 µs | 132, 121, 233 µs |
| sends a second from one client | 1,044, 1,007, 892 | 1,063, 943, 1,012 |
| from 64 clients | 6,006, 6,427, 5,671 | 7,603, 5,247, 6,654 |
| a relay's peak memory | 26.5, 26.6, 27.1 MB | 27.8, 28.2, 27.4 MB |
| peak memory under 64 clients | 32.4, 33.4, 32.9 MB | 34.1, 33.9, 34.2 MB |

Memory rose by about 1 MB. No change of speed shows beyond the noise, though the slowest run with 64 clients was the new build's.
A relay's CPU has two levels in both builds, by whether it gets batches.

Calls, acts and lists were not timed here, nor were the later fixes to the store and the mesh. [The index](index-of-calls.md#sqlite-in-blocks) has the cost of SQLite.
