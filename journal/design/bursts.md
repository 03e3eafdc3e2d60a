# Bursts on slow radios

## The problem

Some random worlds broke reach with every link in place. To get enough of them I ran the 2,984 seeds under 20,000
whose ideal queue is 8 s or more, and kept 163 whose slowest message took over 21.5 s and whose mesh is not a chain of
two-link phones. A single pass says little, so the figure below is the mean, over those worlds and other radio draws,
of the time that the slowest owed message took. Its noise is about 0.15 s. All of this is `sim`, in virtual time.

Arrival times showed three causes.

- **The late message was usually the first of its burst.** After 3 s it stopped being fresh and went behind newer ones,
  and a new link fetched newest first. In seed 1300 one waited 22 s at a hub whose later messages all got through.
- **The origin sent each message once for each neighbour.** In seed 941 five neighbours asked it for the same 36
  messages in the same order, which took 26 s of its radio. One copy takes 5 s.
- **A lone link ran at half the rate**, with one frame in the radio at a time.

## Steps

| step | mean (s) | runs over 30 s |
| --- | --- | --- |
| Before | 25.0 | 29 of 163 |
| Fresh for 30 s, and served in order | 24.5 | 22 of 163 |
| A new link's difference oldest first; small pull windows, in shuffled order | 23.5 | 35 of 326 |
| Up to three frames for a lone link, and small messages packed | 22.7 | 30 of 326 |
| One step of relief for overload, where there were two | 22.8 | 26 of 326 |
| Windows that grow while a link is prompt | 22.4 | 30 of 489 |
| An awaited announcement goes in 100 ms, not at a slow radio's tick of up to 1 s | 21.8 | 29 of 489 |
| On top of the new [membership](merging.md), which is not this work | 20.7 | 13 of 489 |
| Bridges get more of the radio, and catch-up uses small windows too | 20.2 to 20.4 | 7 to 9 of 489 |
| At `9b41731`, with later changes to membership | 20.5 | 14 of 489 |

Taken out again one at a time, oldest first was worth 0.6 s and the shuffle 0.6 s.

The first step also removed code. There are now two ages, fresh and old, where there were three. Old messages never
count as overload, so the estimate of which old messages were really new has gone, with a class, the list of pullers
and half of the relief. The wire's age field stopped at 16 s, so above 3 s it now counts in steps of 3 ms. What
v0.1.0 calls history (12,000 steps) is then exactly 30 s.

## No gain, and left out

| idea | mean against its control (s) |
| --- | --- |
| Strictly oldest first, by the key's clock at the asker, by age at the sender, or both | 22.4 to 22.5 against 22.4 |
| The same, with status equal to SOS | 22.1, and SOS 2 s slower |
| Rarest first | 22.9 against 22.8 |
| Announce instead of pushing once a link's queue is long | 22.3 to 22.4 against 22.3 |
| Pull SOS as well under overload (29 hardest worlds) | 26.9 against 27.0; 30 failures of 232 against 41, and SOS 1.7 s slower |
| Wait longer to pull when the mesh is under pressure, as it used to | the same without, so removed |

My first shuffle swapped the head of the queue with a random offer at each pull. That can put one message off again and
again, so each run of offers is now mixed once.

## `bluetooth`

On nine new seeds the old code had an SOS p99 of 7.0 s once, and a slowest message of 22 to 29 s.

| option | seeds | SOS median (s) | SOS p99 (s) | status accepted | slowest (s) |
| --- | --- | --- | --- | --- | --- |
| Any number of links may have status in the radio | 3 | 3.0 to 3.3 | 4.4 to 6.1 | 41 to 46% | 20 to 25 |
| Three, less one while SOS passes | 9 | 2.0 to 2.2 | 2.7 to 3.4 | 32 to 39% | 19 to 27 |
| **Three**, with small windows for catch-up | 6 | 2.1 to 2.4 | 2.9 to 3.5 | 34 to 44% | 18 to 22 |

At `9b41731`, seeds 21 to 29 were run once, and all kept every promise: SOS p99 2.8 to 3.4 s, 33.6 to 38.2% accepted, and
the slowest message 18 to 26 s.

- **The slowest message was one phone's.** It had relinked and asked one busy neighbour for 240 messages, which came at
  ten a second while its other links stood idle. Only a phone that has been away now gets the wide window.
- **The SOS tail was a moving boat.** Its three links went out of range within 2.4 s, and it dialled only once they were
  closed. It now dials when it is down to two sound ones. Such boats put 48 SOS over 4 s on two seeds of nine before,
  and at most 2 after. Signal strength did not warn them: in a crowd a scan shows a given neighbour only every few seconds.
- **Refusal still swings**, with a period of about 20 s. Wider bands and a slow average moved acceptance by a few points
  either way, and made the slowest message no quicker. Starting at 2.5 s of backlog was quicker, but refused 60% more in
  the small worlds, so it starts at 5 s as before.

## What it cost

In `town` the boats' old messages used to turn every phone to pulling. They are now pushed, and some copies cross.

| `town`, seeds 1 to 3 | spread p99 (s) | airtime ratio | heal p99 (s) |
| --- | --- | --- | --- |
| Before | 1.20 to 1.24 | 1.605 to 1.620 | 6.5 to 7.0 |
| **Old messages pushed** | 0.94 to 1.06 | 1.622 to 1.635 | 7.6 to 8.2 |
| Old messages announced and pulled, unless they are paced | 1.18 to 1.40 | 1.612 to 1.630 | 8.0 to 8.2 |

The last two rows include later changes to membership. I chose the quicker one. Run again at `9b41731`, it gave
1.04 to 1.51 s and 1.622 to 1.652, so its gain in p99 may be noise, and its cost in airtime is not.

## Repair after a dead parent

A message that met a dead link waited for the pull timer, or until the link was called silent. A node now pulls as soon
as its parent is late with a frame. Over 108 radio draws of the valley in the baselines' test, mean p99 went from 0.601
to 0.583 s at the same airtime, and draws over twice the floor from 11 to 3. It does nothing for messages going up the tree.

## What this left

- **A phone with one slot in a chain** (seeds 9974 and 10507). Its neighbour relays while it receives, so each turn runs at half
  the rate. The neighbour could put off its other links for the turn, but it cannot tell such a phone from a hub.
- **A burst on a radio near the slowest that the rule allows**: 941 fails about two draws in three, and 3139, where relays
  take turns, three of three. SOS is always pushed, so a burst of it still costs its origin a copy for each tree link.

[intake.md](intake.md) and [hard-worlds.md](hard-worlds.md) take these up again.
