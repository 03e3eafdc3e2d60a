# One clock for every deadline

Figures are from `sim`, one run each unless a count is given. The commit "Try deadlines, capacity and signals behind switches"
has most of the options below, and `cmd/why`, which prints the slowest hop of a miss with the state of both its ends.
[mechanisms.md](mechanisms.md) has what each part that stayed gains by itself.

## The problem

At `7fbccfa` nearly every broken promise came from something that held traffic back with no regard to its deadline.

| mechanism | was for | what it did |
| --- | --- | --- |
| The mark of a flood | a flooder | An honest wave of SOS was marked for good, and went behind the boats' backlog: 31 s late in `tidewater-heavy` 7310. |
| The CPU throttle | live latency | Backlog came a message at a time, at twice the CPU. Sixteen nodes on a core healed in 62 s, and in 23 s without it. |
| Credits, with three timers (30, 40 and 42 s) and two overrides | live latency | Each timer began when a queue or a wave did at that node, so no hop knew how long the message had already waited. |
| `servedAge` | a boat's catch-up | A live message that a boat fetched was relabelled as old for everyone beyond. |
| Births of only the last 1,024 statuses | memory | Whatever was pulled over 5 s late was relabelled too. |

The root of all five is that the age did two jobs. It was the deadline, and it was the priority, so to lower a priority was to move a deadline.

## The design

The age is now only the deadline. It goes on past 30 s for backlog, which is due at 90, so the wire's two bytes were shared out again
and older nodes still read them rightly. Priority is worked out for each link, from three things that leave the age alone: the neighbour's last absence,
the mark of a flood, and whether the link is in a hurry.

Options for the returning phone that we weighed and did not build: a bit on each message that says "history" (it has to be cleared again by a rule of its own),
and ages from the origin's signed clock (the boats' backlog then looks fresh, as [backlog.md](backlog.md) found).

Remembering every age costs 6 bytes a message for 30 to 60 s. A 4-byte entry would have taken 0.25 to 1% of history for live traffic. Pages carry the range of their keys' clocks, so a look-up reads two or three.

### What a hurry does

| option | `tidewater-mixed`, 14 km: refused | `long-absence` 11: heal p99 |
| --- | --- | --- |
| Timers and overrides, with the best of [the first trials](first-trials.md) | 34 to 456 | 55 s, reach broken |
| A link in a hurry has no credit at all | 1,067 | 43.7 s |
| It gets a generous credit, 30% of the radio or more (with a slow start of the wave) | 53 | 52.6 s, reach broken |
| **That credit under heavy traffic, and none under light** | 105, reach broken 14 times | 41.7 s |
| **and fresh messages that are due sooner go first** | 32 | |

With no credit, a slow boat's five links all filled its radio with backlog, and its live pulls fell 15 s behind. With the credit alone, the one slow phone that
was the only way to two others spent its radio on taking in backlog with 45 s to go, while 4,000 fresh messages waited to leave it.

### The mark of a flood

We weighed a rate limit where a flood enters, which slows honest waves too, and youngest-first service, which lets the flood through as often as anyone.
The mark stayed, and lost its sting: a marked SOS keeps its age and its lane, is not paced, and weighs as much as status. A node that sees no flood takes it off.

| | honest SOS p99 in the test village: `spam` | `spam-small` |
| --- | --- | --- |
| `7fbccfa`'s mark | 5.1 s | 5.5 s |
| The new mark, announced as fresh | | 27.7 s |
| **announced as old** | 3.8 s | 4.5 s |
| and taken off only below 6% of the radio | 5.8 s | 3.1 s |
| and a quarter of the weight | 3.7 s | 1.9 s |

Each figure is the slowest of about 16 calls, so the last three rows are alike. We kept the one that costs a mistaken SOS least.

## The first seconds after the boats return

The slowest 1% of the heavy valley were all sent in the ten seconds after the return. On 8 km, p95 was 1.7 s before it and 4.2 to 5.0 s then.

**We guessed that the backlog was the load, and were wrong for the second time.** Seven ways of slowing it (a slow start over 20 or 40 s, 45 to 70% of the radio, smaller
shares for serving) all left 3.8 to 5.2 s, and cost up to 6 s of healing. A count of messages a second by class showed why: *fresh* traffic was 280 a second for seven
seconds, where 200 were being sent. The excess had two sources.

- Status that boats saved while they dialled. The promise gives it 60 s, since the boat was not in the mesh. It is now backlog until the phone has joined.
  By itself, on 8 km, that took the p95 of the second five seconds from 5.1 to 4.4 s, and left the first five at 4.9.
- The boats' old SOS. The defence against a false age believed an SOS whose clock was within 2 s of the live traffic's, and set its age to zero. At the next hop
  that SOS *was* the live traffic, and vouched for one 2 s older. In a few hops most of the 720 had walked back to being fresh. Only status now sets that clock.

A variant that treated a boat's status as backlog for as long as it heard any other piece gave a better p99, by making live messages wait 25 s that the figure does not measure. We did not keep it.

Together, on 14 km: p99 6.3 s before, and 3.8 to 4.4 s after.

## Single phones that were late

- **A phone that mended a break waited 6 s** before it asked for the live messages that it had missed, because everything that a search finds was taken for backlog that the
  tree would bring. Answers now carry ages. That also replaced the rule of "the newest 1,024 oldest first".
- **Some boats measured their radios at a third of their rate.** Their eight trains all met busy neighbours, and they then paced themselves too low to find out. Such boats
  were the ones that set off the valley's alarm. A rate in doubt now gets up to 40 trains, at 2% of the radio.

## Wrong turns

- Giving a message of unknown age the deadline of the *receiver's* last absence. The 2% of phones that had restarted at 35 s passed the boats' backlog on as nearly overdue, and the whole valley hurried.
- A slow start of the wave, as above. It also doubled healing in the ordinary valley, from 9 to 23 s.
- Credits in a small mesh that is refusing status: `bluetooth-boats` broke reach on 10 seeds of 16, against 3 or 4.
- No credits in the ordinary valley (14 km): p99 4.3 s against 3.9, and healing 8.4 s against 9.2.
