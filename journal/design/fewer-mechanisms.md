# Trying to delete the mechanisms that showed no gain

[mechanisms.md](mechanisms.md) left 30 with no gain seen in small worlds. They were tried again in groups. **None was deleted.**
Three came close, and would save 12 lines and one constant between them.

## The method

`bench/ablate -build` gives a simulator with the switches. The groups are:

| group | off |
| --- | --- |
| A | `overdue-pulls`, `hurried-window`, `hurry-by-sender`, `return-wait`, `lent-credit`, `bridge-window`, `drain-in-turn`, `second-pull`, `slow-fall`, `faster-trains` |
| B | `bridge-oldest-first`, `bridge-frames`, `backlog-clock`, `hurried-weights`, `told-ages`, `fresh-finds-oldest-first`, `credit-window`, `filling-window`, `earned-window`, `held-up-not-pushed`, `returning-grace`, `hub-copies` |
| C | `origins-take-turns`, `advert-waits`, `fresh-over-hurry`, `fresh-finds-at-once`, `seems-live`, `distrust`, `strained`, `alarm` |
| Three | `hurried-window`, `return-wait`, `returning-grace` |
| Twelve | Three, and `overdue-pulls`, `told-ages`, `fresh-finds-oldest-first`, `hurry-by-sender`, `second-pull`, `slow-fall`, `bridge-window`, `bridge-oldest-first`, `bridge-frames` |

Times are p99 in seconds. They are means of seeds 21 to 24, but for `bluetooth` (21), `mixed-town` (1 to 3) and `tidewater-heavy` (1).
An empty cell was not run. So few seeds cannot tell 5% from noise.

| | all on | A | B | C | Twelve | Three |
| --- | --- | --- | --- | --- | --- | --- |
| `bluetooth`: breaches of reach | 0 | **397** | 0 | 0 | **1** | 0 |
| `bluetooth-boats`: SOS | 2.17 | 2.87 | 2.38 | 2.08 | 2.50 | 2.38 |
| `bluetooth-boats`: heal | 46.5 | 45.9 | 45.7 | 46.5 | 50.6 | 44.7 |
| `leipzig`: spread | 5.80 | 7.02 | 6.22 | 6.79 | 5.54 | 5.80 |
| `rooftops`: spread | 15.6 | 15.6 | 17.1 | 15.6 | 15.9 | 15.6 |
| `hub`: spread | 21.1 | 21.0 | 20.6 | 21.1 | 20.0 | 21.1 |
| `mixed-town`: spread; SOS | 5.62; 3.07 | | | | | 5.89; 3.19 |
| `tidewater-heavy`: spread; heal | 7.2; 39.7, as documented at `c4ae58b` | | | | 7.25; 39.4 | |
| 351 worlds of nine families, from seed 9,300,000: misses | 1 | | | | | 1 |

That one miss is `overload` 9,300,013, a world of hubs. A, B, C and the twelve ran only that family, and each missed the same world.

## Why each stayed

| mechanisms | why |
| --- | --- |
| A, B and C as wholes | Each moved some figure by more than 5%, and A broke reach. They were not taken apart, but for the twelve. |
| `overdue-pulls`, `told-ages` | Without either one, `overload` seed 3 breaks reach, and a test runs that world. It may be chance in a world at its limit. With these and the three off, one seed of `mixed-town` went from 5.5 to 7.4 s. |
| `fresh-finds-oldest-first` | Its branch also sets the wake-up that `fresh-finds-at-once` needs, whose test failed. |
| `hurry-by-sender` | By reading: nothing else stops a credit from holding pushed backlog past its deadline. |
| `second-pull` | By reading: the shortlist of honest SOS in a flood depends on it. |
| The three for bridges | [hard-worlds.md](hard-worlds.md) and [bursts.md](bursts.md) measured gains in their own cases. |
| `slow-fall` | It is in both groups that broke reach on `bluetooth`. |
| Three | Their deletion passed the tests of the mesh and the simulator. But `mixed-town` was 5% slower, and their own cases are unmeasured: `long-absence` was stopped unfinished, and `tidewater-mixed` was not run. |

To delete the three, take out `Hurried` from `gossip.Node`, `returnWait` from `broadcast/pull.go`, and `grace` from `admission/signal.go`.

## What was learnt

- **These deletions cannot shrink the protocol.** Five of them took out 22 lines, so all thirty might take 150. Only replacing whole parts will.
- [spacing.md](spacing.md) found that fifteen mechanisms together were worth a second in the heavy valley. Eight of those are among the twelve, which cost nothing there.
  So the second is probably in `lent-credit`, `pace-easing`, `filling-window`, `earned-window`, `credit-window` or `distrust`. The seventh, `drain-in-turn`, is only for slow radios.

## Looking for dead and repeated code

The protocol is `internal/mesh` without tests, and without `message`, `inbox`, `keyset`, `idset` and `retention`, which lay outside `internal/protocol` at `b099ad5`.

| | lines | without comments, blanks and imports | numeric literals but 0, 1 and 2 |
| --- | --- | --- | --- |
| `b099ad5` | 13,968 | 9,935 | 702 |
| before this search | 16,833 | 11,706 | 829 |

The guess was that the split into parts had left much to delete. It had not: about 55 lines went. Three methods had no caller, and a few short rules had copies.
The plain tests of the mesh and the simulator reach 97.8% of the mesh's statements, and most of the rest handle errors.
The new packages `pipe`, `compact` and `medium` have 1,586 lines. Comments, blanks and imports grew by 1,094.

The rule in `myLot` by which a crowd counts rivals itself was suspected of slowing `flotillas`. These are p99 in seconds, on seeds 7102 to 7113 at 10 messages a second:

| | median | runs over 2 s | seed 7102 at the full rate |
| --- | --- | --- | --- |
| `1340687` | 1.23 | 2 | 1.23 |
| with the rule | 1.40 | 3 | 4.46 |
| without | 1.28 | 3 | 3.45 |

It does not cause the slow runs. It may cost a tenth of a second, which twelve seeds cannot settle. It stays for the dials that it saves in [storms](shape.md).
