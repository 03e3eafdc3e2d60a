# What the fixes cost on the main path

Two fixes touch every send: ["passed" is acknowledged](../bugs/passed-nobody-has-it.md), and [own messages have a second copy](../bugs/running-copy.md). [A seal](../bugs/last-mark-damaged.md) follows every hand-over.
`f523d34` and `8cb537f` were timed in turn on an idle 32-core AMD EPYC VM, four times each by the first command and three by the second:

    go run ./bench/relay -for 8s load save
    go run ./bench/relay -for 3s -held 20000 calls

| | `f523d34` | `8cb537f` |
| --- | --- | --- |
| CPU for a relayed message, µs | 109, 263, 240, 182 | 316, 278, 93, 247 |
| Context switches for each | 0.7, 2.1, 2.2, 2.4 | 2.3, 2.4, 0.8, 2.2 |
| A save beside traffic, p50, ms | 1.37, 1.31, 0.93, 1.12 | 1.00, 1.18, 1.24, 1.05 |
| The same, p99, ms | 2.06, 2.36, 1.39, 1.87 | 1.88, 1.95, 1.93, 1.70 |
| Sends of 2 KB in a row, by the library, ms | 0.28, 0.26, 0.26 | 0.36, 0.38, 0.38 |
| The inbox of 20,000 over HTTP, ms | 111, 104, 113 | 106, 106, 112 |

A send in a row costs 0.1 ms more. Saves beside traffic, and the inbox, are within the noise. The relay has a cheap mode and a dear one, and both commits show both.
In the dear one the new code takes about a fifth more CPU, which three runs each cannot tell from noise. Three earlier runs of `c54a43e` showed only the dear mode, and I wrongly feared that the cheap one had gone.

In the simulator, on seed 1, `tidewater-heavy` went from a spread p99 of 7.1 s to 7.2 s, and `tidewater-mixed` from 23.3 s to 15.5 s, which is within what seeds vary by.

## The second sync of a hand-over, and reads beside the lock

`e3c66b8` and `56f7546` were timed in the same way, three times each, with `-for 6s` in the first command.

| | `e3c66b8` | `56f7546` |
| --- | --- | --- |
| CPU for a relayed message, µs | 197, 112, 220 | 116, 259, 200 |
| A save beside traffic, p50, ms | 0.87, 1.15, 1.10 | 1.15, 1.34, 1.18 |
| The same, p99, ms | 1.59, 1.97, 1.89 | 1.88, 2.33, 1.99 |
| Sends of 2 KB in a row, by the library, ms | 0.48, 0.46, 0.53 | 0.37, 0.35, 0.49 |
| History of 20,000, by the library, ms | 44, 40, 45 | 39, 49, 46 |
| The inbox of 20,000, by the library, ms | 62, 65, 57 | 74, 83, 75 |
| The same over HTTP, ms | 106, 122, 111 | 112, 138, 149 |

The inbox takes about a quarter longer, and a save beside it about 0.1 ms more. The rest is within the noise. A sync took 0.35 ms on this disk, so a slow card will pay more.

## Tallies, digging, and look-ups in the memory

`5668655` and `149ad85` were timed in the same way, three times each.

| | `5668655` | `149ad85` |
| --- | --- | --- |
| CPU for a relayed message, µs | 117, 110, 115 | 241, 250, 221 |
| A save beside traffic, p50, ms | 1.21, 1.22, 1.24 | 1.11, 1.27, 1.42 |
| The same, p99, ms | 1.80, 1.97, 2.05 | 1.94, 2.15, 2.64 |
| Sends of 2 KB in a row, by the library, ms | 0.40, 0.41, 0.37 | 0.39, 0.44, 0.52 |
| The inbox of 20,000, by the library, ms | 75, 62, 77 | 71, 79, 70 |

The first row looked like a doubling, so the relay alone was timed seven more times, against `ae751ad`, which also has the changes to the LAN radio.
The old code took 225, 100, 216, 118, 223, 230 and 247 µs, and the new 236, 206, 118, 117, 113, 261 and 103. Those are the two modes again, and neither has moved.
The other ranges overlap. No benchmark here has a full node, whose appends take one more look-up.

## A look at the socket before each read of a request

`a28b1ab` and `d61dbe6` were timed in the same way, three times each.

| | `a28b1ab` | `d61dbe6` |
| --- | --- | --- |
| CPU for a relayed message, µs | 222, 261, 275 | 108, 132, 220 |
| A save beside traffic, p50, ms | 1.25, 1.20, 1.21 | 1.23, 1.12, 1.07 |
| Status over HTTP, ms | 0.37, 0.37, 0.28 | 0.36, 0.33, 0.31 |
| A send of 2 KB over HTTP, ms | 0.73, 0.85, 0.76 | 0.63, 0.73, 0.57 |
| The inbox of 20,000 over HTTP, ms | 105, 132, 131 | 142, 117, 107 |

No cost shows. The first row has its two modes again.
