# Most phones can take their messages in batches

## The problem

In a drill of 240 phones at 200 messages a second, a delivery cost 165 µs, and the median phone woke 250 times a
second. The goal was 0.65 of that CPU (aim 0.45) and half the wake-ups (aim a fifth), for at most 0.15 s more spread.

"Quiet" figures are from `bench/drill` on a 32-core AMD EPYC VM that ran nothing else. "VM" ones are from the 20 s
peak of that drill on an 8-core VM whose speed moved by a quarter from minute to minute, so there only wake-ups, and
CPU measured side by side, mean much. Spread is the simulator's unless it says otherwise, as the mean of 4 to 8 seeds.

## The roofline

| what no design avoids | cost | a delivery, at 200 a second |
| --- | --- | --- |
| the signature, in a large batch | 19 µs alone on a core, 27 to 30 with its other thread busy | 19 to 30 µs |
| hashing, storing, indexing, handing over | 10 to 15 µs | 10 to 15 µs |
| a sync: three waits for the disk, and three wake-ups of Go's threads | 330 to 470 µs | 9 to 13 µs at 5.5 a second |
| a request for the inbox, both ends | 400 to 500 µs | 11 to 14 µs |
| a frame: a wake-up, with the radio's share | 35 to 100 µs | 5 to 14 µs at 27 full frames a second |
| starting, and the 65 s of the run with no traffic | 0.1 s a phone | 8 µs |

That is 62 to 94 µs, or 0.38 to 0.57 of the old cost. So the aim needed nearly everything at its floor. I had begun
by thinking that wake-ups were most of the cost. They were about a third, and once they were gone the profile was flat.

## Who pays for the wait

The first rule was by height alone: a subtree under 10 hops high gets batches (`f6e6b7a`). But the phones that set the
spread time are leaves too. A thin valley of 200 went from 0.57 to 0.64 s, and no choice of height, hold or spacing
brought it back under 0.60. Making the spacing grow with the rate would have passed that valley at 100 a second, and
still charged the headline at 200.

So a phone now knows its **slack**: how much shorter the longest way to it is than the longest way to anyone. The ends of
the longest path have none, and behave as before. The thin valley's p50 is 0.481 s with batching and 0.474 without. A small mesh
has no slack to speak of, so it is allowed a third of a second that it does not need. That is a judgement, that nobody
tells 0.45 s from 0.6, and it is where the 240 phones' extra 0.12 s comes from.

Nothing is batched under 50 messages a second. At 20, `village` took 0.69 s in a drill where the release took 0.35, for batches of one.

My first version took the longest path to run through the root. A test with the root on a stub showed that it need
not, and that then almost nobody had slack. Children now report the longest path within their subtrees.

## How a batch is sent

| design | spread p50, p99 (0.30, 0.46 without) | median wake-ups | CPU |
| --- | --- | --- | --- |
| Nagle's rule: a frame goes when full, or after 50 ms (`7154526`) | 0.33, 0.49 | 150 quiet | 115 µs quiet |
| the same, syncing every 200 ms | 0.42, 0.56 | 108 quiet | 112 µs quiet |
| one run of frames at each 100 ms tick, and a sync on each (`9749b6d`) | 0.38, 0.52 | 136 VM | 7% under Nagle's, side by side |
| a run every 40 ms, and a sync on every second (`4ba101f`) | | 139 quiet | 105 µs at peak, in a noisy run |
| the same, syncing every 200 ms | 0.42, 0.56 quiet | 109 quiet | 100 µs quiet |
| a run every 60 ms, by slack | 0.46, 0.65 quiet | 108 quiet | 102 µs quiet |
| **a run every 40 ms, syncing every 180 ms, by slack** (`41e3aa8`) | 0.41, 0.61 quiet | 107 quiet | 104 µs quiet |

- Under Nagle's rule frames were only two thirds full. Each ancestor adds the messages that turn down there, and the
  sum spills into a second frame. A run is cut at the frame size instead, and a record cut short tells the receiver
  that more is coming, so it checks the whole run together. That needed nothing new on the wire.
- I expected a hold of one tick to replace the wait for a sync, at no cost. But any advert or full queue splits a run, the
  second part misses the sync, and the last of many phones always has that luck.
- Sync and hand-over are the largest fixed cost, so the spacing matters more than the hold. Going by slack, at 12 ms a
  hop, gave the same wake-ups as a flat 180 ms for 10 ms less spread, and lets most of a large mesh go to 250 ms.
- Announcements and pulses on spare links were 45 wake-ups a second. To phones with slack they now go three times a second.
  Twice a second cost 0.025 s more at p99, and once a second 0.07 s.

## Not built

- **Leaving the radio unread until the tick.** A leaf would wake 10 times a second for everything, and this is the only
  way that I found to a fifth of the wake-ups. The drill's pipe makes it easy. But a socket in Go's poller wakes the process
  whether or not anyone reads it, so each real driver would need a poller of its own, and every round trip would look 100 ms long.
- **A cheaper sync.** Each way below wrote 12 KB ten times a second, 12 processes of each at once on a busy machine:

  | way | µs in the process | wake-ups |
  | --- | --- | --- |
  | only the timer | 104 | 1.0 |
  | `pwrite` and `fdatasync` (kept) | 577 | 6.8 |
  | `O_DIRECT` and `O_DSYNC` | 607 | 7.0 |
  | both as raw calls | 369 | 3.9 |
  | asynchronous `fdatasync` | 201 | 2.0 |
  | an asynchronous direct write | 289 | 2.0 |

  Raw calls would freeze the node for as long as a dying disk likes. The asynchronous ones look best because the waits move
  to a kernel thread, where they cost the battery just the same.

The last table, on the quiet machine at `c488fb1`, gave 0.57 to 0.62 of the CPU and 0.46 of the wake-ups, for 0.07 to 0.15 s. So the
goals are met and the aims are not. What is left above the roofline is spread thinly.

## What else gained, each by itself

| change | gain a delivery |
| --- | --- |
| The drill's radio keeps its thread between ticks (`7eede73`) | 10 µs, side by side |
| Batches are handed over packed, and the drill uses two threads (`e36e81c`) | 6 µs side by side; the encoding went from 5.5 to 0.9 µs a message, where CBOR gave 2.1 |
| The keys of frequent origins stay unpacked (`0c1b0c6`) | 3 to 4 µs for a known origin. The library's own cache (`b60464b`) lost as much on each stranger. |

## Do the raw calls and the signature library still earn their place?

Yes, both. With ordinary system calls and Go's timers, side by side in four pairs of drills of 100 phones, the nodes took 11 to 19% more
CPU at peak, and woke 222 to 248 times a second in place of 103 to 114. That alone would undo the halving.

`curve25519-voi` has had no commit since 2023. The standard library cannot replace it, since it has other rules and no batches,
so I wrote the same check on `filippo.io/edwards25519`, which is kept up. The best of three runs, in µs a signature:

| | standard | filippo.io | voi | filippo.io, no assembly | voi, no assembly |
| --- | --- | --- | --- | --- | --- |
| alone | 51 | 50 | 32 | 53 | 44 |
| in eights | | 31 | 22 | 31 | 41 |
| in 32s | | 24 | 20 | 45 | 29 |

The change would cost about 9 µs a delivery on x86, and the equation would be ours to get right. Without assembly, as on a phone, the
runs were too noisy to tell them apart. The [rules and their test vectors](../../docs/engineer/wire.md#signatures) now stand without the library, so
it can be replaced on the day that it breaks.

## Backlog in a large mesh

I believed that paced backlog was dear because it came in small frames. With side lanes and credits forced on in a drill of 21 nodes a
core, it was not: it added 44 to 57 µs a message, where a live one cost 100 to 143.

| what backlog cannot avoid | µs a message |
| --- | --- |
| the signature, in eights or more | 19 to 30 |
| hashing, storing, indexing, handing over | 10 to 15 |
| a frame of eight | 4 to 12 |

That is 33 to 57, so backlog is near its floor. Its profile has the signature at 37%, the store at 8%, making frames at 5% and the
collector at 4%. The table of ages is 0.4%. A search in it takes 0.3 µs for a live message, 1.8 µs among 3,600 old ones, and 9 µs when it is full.

Counting every wake-up in the simulator showed a cost that a full machine hides. These are 969 phones of a thinned valley, in the 10 s
after the boats return, a phone and a second:

| design | frames | timers | all wake-ups |
| --- | --- | --- | --- |
| a timer for each paced frame | 208 | 77 | 300 |
| a frame waits up to 15 ms for another wake-up, and keeps its credit | 195 | 11 | 222 |
| and frames are spaced out to fill them, where no long path runs | 197 | 12 | 224 |
| and on every link | 203 | 12 | 229 |
| **a frame may go half a frame's time early** | 200 | 17 | 232 |

- Waiting took heal p99 on 15 km of valley from 9.0 to 9.5 s. Going early gave 8.9 s, so it was chosen for ten more wake-ups. Each is one run.
- Spacing frames out, which a node short of CPU used to do, saved no frames. In the drill, backlog cost 54 and 57 µs with it, and 47 and 50
  without. It was deleted in "Let paced backlog ride on a wake-up that the node has anyway". The other trials were not kept.
- Letting a starved node sync every 600 ms, not 300, gained nothing that two pairs of runs could show.

At `814c5f4` the table of 240 phones gave 0.63 to 0.64 of the CPU, which is a little worse than before and was not traced.
