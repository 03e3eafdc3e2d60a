# Backlog in the gaps

## The problem

In `tidewater-heavy`, `bench/gap` put 1.4 s of the slowest messages' 7.5 s in radios' queues, against 0.2 s in `tidewater`.
Each link's credit spreads its own old messages out. But a radio has several links, their turns fall together by chance, and a fresh message then waits behind two or three frames of 2 KB, at each of 300 hops.
One order of links also served all five lanes, so a leaf often got its copy ahead of the lane's longest path.

## Options

*Spacing* keeps paced backlog off the radio for some times the airtime of whatever was last sent. These are on 7 km of the valley, thinned to 3,890 phones and counted as deep, with seed 1,701, in seconds.

| change | spread p99 | watched | SOS p99 | heal p99 |
| --- | --- | --- | --- | --- |
| None | 2.99 | 2.76 | 2.15 | 37.5 |
| An order for each lane, alone | 3.10 | 2.93 | 2.14 | 37.5 |
| Spacing of 2, alone | 2.48 | 2.26 | 1.82 | 38.2 |
| The order, and spacing of 1.1 | 3.27 | 2.86 | 2.56 | 37.2 |
| of 1.5 | 2.89 | 2.64 | 2.03 | 37.3 |
| **of 2** | 2.35 | 2.18 | 1.79 | 38.2 |
| of 2, but not in a hurry | 2.38 | 2.19 | 1.79 | 37.9 |
| of 3 | 2.10 | 1.96 | 1.65 | 42.6 |
| of 4 | 2.26 | 1.86 | 1.64 | 48.5 |
| of 5 at the start of a wave, falling to 2 | 2.12 | 1.88 | 1.68 | 40.4 |

The order alone gains only at the median, 1.52 to 1.49 s. It pays once the queues are short. Higher credits beside the spacing won no heal time back.
On a second valley (3,500 phones along 8 km) the slow start gained nothing, 2.15 s against 2.14, and healed 2.4 s later. It went.

At full size, on the same seed:

| change | spread p99 | watched | SOS p99 | heal p99 |
| --- | --- | --- | --- | --- |
| None (`8760dc1`) | 7.48 | 7.06 | 6.40 | 37.4 |
| **The order, and spacing of 2** | 7.19 | 6.81 | 6.17 | 38.4 |
| of 3 | 6.88 | 6.58 | 6.08 | 43.8 |

Commits `4848145` and `573e9a3` have these behind switches.

## The choice

It is a trade of spread for healing. Spacing of 2 takes 0.3 s off the main figure for a second of healing; the next 0.3 s costs five.
In `long-absence`, which is shallow, it raised spread p99 to 3.95 s and gained nothing. So it applies only in a deep mesh whose status has gone to the side lanes.

**Wrong guess:** that the small valley's fifth would carry over. At full size it was a twenty-fifth. We did not trace why; links in a hurry are exempt, and that may be more of them.

## Is the rest needed?

With fifteen of the mechanisms for pacing and repair off together, the full valley kept every promise, but spread p99 was 8.64 s against 7.48, and SOS p99 7.19 against 6.40. They were
`overdue-pulls`, `hurried-window`, `hurry-by-sender`, `return-wait`, `lent-credit`, `bridge-window`, `drain-in-turn`, `second-pull`, `pace-easing`, `filling-window`, `earned-window`,
`bridge-frames`, `fresh-finds-oldest-first`, `credit-window` and `distrust`. So they cannot go as a group, and we did not find which of them hold the second.
