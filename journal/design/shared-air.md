# Shared air in the simulator

## The problem

Every figure so far gave each phone 20 Mbit/s of its own. In `tidewater`'s largest town, 397 phones are within 120 m of one
spot, and every one is owed every message. By arithmetic, with a 511-byte message, 200 µs for each access and no upkeep at all,
three channels carry 9 messages a second there on today's links (79 m long, one access a copy), and 110 on the shortest links
in batches. So the headline of 200 a second rested on the radio's model. This entry is about measuring that. The protocol is
unchanged, and [docs/engineer/air.md](../../docs/engineer/air.md) has the rules.

## One record on any number of cores

Phones run in parallel for 1 ms at a time, and a burst can be as short as 0.2 ms. So a post's queue is shared within a window.

| option | result |
| --- | --- |
| Sort each window's bursts at the barrier, and serve them exactly | Not built. A phone's next burst may be due in the same window, so it would start late. It is also serial: about 2,500 bursts at 13 posts each, for every millisecond of 40,000 phones. |
| Add up each window's airtime, and publish the sums at the barrier | The prototype. It took about 8% of a run's CPU. The publishing is serial. It needs a dense grid, which one phone 1,000 km away would make huge, and it serves a window's bursts from the window's start, before they were sent. |
| **Let the first burst of a later window fold the sums in** | Chosen. There is nothing to do at the barrier, and posts exist only where somebody has sent. A queue keeps the sum, the earliest start and the latest end, none of which depends on the order. |

In a profile of 500 phones on one channel, bursts took 7.4% of the CPU, of which 2.0 points are the sending that every run has,
and keeping the frames 1.3%. A run of 1,000 phones gave the same files on 1 and 4 cores. `tidewater-air` has not been run with this code.
Without `[air]`, every table of `village`, `leipzig` and `phone-village` is the same as at `b099ad5`, byte for byte.

## Where the rules left a choice

- `burst_ms` bounds the frames, without access or crossings, as in the prototype on which the presets' rates were set.
- The prototype let a paused phone go on sending what it had queued. Now that is dropped.
- `link_signal` draws its noise from a stream of its own, so that turning it on changes no other luck.
- The load is worked out from `air.csv`, and not at the posts, so that another program can check it. That is a little low for
  moving phones. A separately written judge gave the same loads to within 0.000001, and found no fault in any record.
- A wake-up is an instant, however often the node is called in it. A driver with a hidden buffer calls it again as soon as it has sent.
  An earlier meter counted each call, and gave 8.4 a second for an idle valley like `phone-night`, where this gives 6.7 to 6.9.

## Against ns-3

These are the prototype's queues against ns-3.37 (802.11n ad hoc, no RTS, one short run each), in Mbit/s at saturation.
They were not run again with the present code, which gives the prototype's coverage to within three points: 56% against 58% on
`quarter-air`, 61% against 63% on `town-air`, and 66% against 64% on `shelter`.

| layout | ns-3 | model |
| --- | --- | --- |
| a pair, small frames at 6.5 Mbit/s | 4.5 | 4.7 |
| 2, 10, 50 and 200 in one spot, small frames at 65 Mbit/s | 16.8, 16.3, 13.8, 10.4 | 15.5 |
| 2, 10 and 50 in one spot, bursts of 4 ms | 56.7, 42.8, 25.8 | 60.1 |
| a chain of eight hops of 100 m | 1.74 | 1.89 |
| 60 links of 18 m, in 900 × 600 m and in 450 × 300 m | 215, 83 | 148, 58 |

## What it shows

[docs/engineer/performance.md](../../docs/engineer/performance.md#on-shared-air) has the capacities. A test of a known bug kept the
collapse in view. `go run ./bench/gap` sorts the air by use. For `shelter` at 100 a second, in % of the channel:

| from | load | beacons | access | headers and retries | messages | announcements and searches | adverts | flow and padding |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0 s, idle | 82 | 6.5 | 51.0 | 4.0 | 0 | 0.1 | 0.8 | 20.1 |
| 20 s, idle | 38 | 6.5 | 27.8 | 1.7 | 0 | 0 | 0.5 | 1.6 |
| 60 s, full | 100 | 6.5 | 18.9 | 14.9 | 46.8 | 8.2 | 0.5 | 3.8 |

So idle air goes on the number of bursts, and hardly on their bytes. On the slowest paths there, 73 s of 80 were spent waiting to be pulled,
and only 7 s waiting for the air. The idle load of `town-air` is twice that of `quarter-air` at the same density. The likely cause is side lanes, which start at 1,500 phones.
Peak load says little: it was 99% even in runs that kept every promise at 5 a second.

## Edge cases of the model

A phone whose radio is off takes no air. Frames that still wait for their burst are dropped when their link ends, or their phone
crashes or pauses. A long link takes air like any other link of at most half the range.

`air_load` and `idle_air_load` come from `air.csv`, so a moving phone counts only at the posts that hear it at the start, middle and end of the 10 s. A load
can pass 1 a little, since a burst counts when it ends.
