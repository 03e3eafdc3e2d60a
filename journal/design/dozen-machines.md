# Slow phones on a dozen machines

## The question

On 256 machines the median boat healed five times slower than simulated, while its machine was a quarter idle. How far may a starved node's credit for backlog rise before SOS slow down? And does [the design for throttled nodes](slow-phones.md) hold when one machine is slowed on purpose?

One host cannot say. Its single disk stalls for 3 to 20 s under 700 nodes, which spoilt four runs of six. So the drill is 1,850 phones on 12 machines of 8 cores, of which one may use only 6.

## The answer

A starved node granted each copy of the backlog 0.7% of its radio. It now grants that times a *full wait* over its tick's mean wait. The rule has no memory, since nodes that share a machine would each drift to a different credit, and the least holds up a lane.

The scenario is `scenario new --phones 1850 --length 7 --seed 6305`, whose boats bring 3,949 messages. Each row is one run, in seconds at p99, and all are on one fleet.

| machine 5 | full wait | SOS | any message | healing: half; p99 | µs a hand-over | promises |
| --- | --- | --- | --- | --- | --- | --- |
| 6 cores | `d15e774e` | 4.0 | 4.1 | not recorded; 38.7 | 132 | kept |
| 6 cores | none | 3.7 | 3.8 | 36.8; 38.3 | 136 | kept |
| 6 cores | 16 ms | 4.0 | 4.6 | 33.4; 35.9 | 131 | kept |
| 6 cores | **32 ms (chosen)** | 3.2 | 3.5 | 27.1; 33.5 | 123 | kept |
| 8 cores | 64 ms | 3.3 | 3.4 | 20.1; 24.2 | 127 | kept |
| 3 cores | `d15e774e` | 24.7 | never | never | 149 | Reach and never-lost broken; 136 refused |
| 3 cores | **32 ms** | 8.6 | 13.1 | 41.0; 45.3 | 132 | kept |
| 3 cores | 64 ms | 13.4 | 23.2 | 44.8; 46.0 | 125 | kept; 320 refused |

The fixed credit was the cause of slow healing. 64 ms heals sooner still where every machine has room, and hurts one that has none. A steeper rule, with the same least credit from 32 ms on, might have both. It was not tried.

## Where the time went

This is the chosen build from 60 to 90 s, while the boats' backlog spread. The limit is 0.78 s, for the fewest hops on idle radios.

| machine 5 on 6 cores | saved | half of the phones | 90% | the last | long tail |
| --- | --- | --- | --- | --- | --- |
| typical SOS | 0.01 s | 0.87 | 1.42 | 1.71 | 0.29 |
| p99 SOS | 0.17 s | 2.45 | 2.78 | 3.40 | 0.81 |

| | the median machine | machine 5 on 3 cores |
| --- | --- | --- |
| cores: idle | 29% | 3% |
| a node: waiting for a core | 20% | 93% |
| a node: waiting for the disk | 1% | 7% |
| µs a hand-over | 89 | 68 |

On 6 cores no machine made the tail: the last were at the valley's ends. On 3, machine 5 was last for 675 of the slowest messages, and the next for 27.
