# When a deadline is at risk

This replaces the floor of a tenth and the discount for far delays in [first-admission.md](first-admission.md). The gate is unchanged. [first-trials.md](first-trials.md) has the
trials that came before, and [loaded-worlds.md](loaded-worlds.md) those after. The switches are in the commit "Try deadlines, capacity and signals behind switches".

## The problem

Origins were told of 23 to 29 s of delay and acted on under 1 s, because the traffic was under a tenth of a typical radio. That caused 45 of 69 misses in random worlds.
Simply believing the delay cures most of those, and refuses thousands of sends in the heavy valley, where one of 40,000 phones is always in trouble.

Traces of the misses that were left showed three more causes. Origins admitted two or three times the capacity for 4 to 8 s before any delay could be measured.
They started from a thirty-second of a *typical* radio where the real limit was a phone eight times slower. And a hub that owes fifteen copies reported 4 s while its dependants waited 30.
All three are the same lack: nobody knew the capacity.

## Options

Misses are rare, so the judge was tightened by 5 to 7 s for these trials. Each row is about 1,700 worlds of `overload`, `unequal` and `mixed`, and 1,500 plain ones. Counts that differ by less than 8 are alike.

| signal | tightened by | misses | plain sends refused |
| --- | --- | --- | --- |
| The worst delay, believed from 1.5% of a radio (1,122 worlds) | 5 s | 19 | 2.1% |
| and the gate scaled to the narrowest phone | 5 s | 16 | |
| or a queue at that phone, foreseen from the traffic | 5 s | 17 | |
| and both | 5 s | 10 | |
| The gate scaled, and each phone foresees only its own queue | 7 s | 27, against 29 with none | 2.1% |
| Each foresees the narrowest phone's | 7 s | 22 | |
| and the first 4 s of delay are ignored | 7 s | 44 | 0.9% |
| No forecast; a delay counts from 15% of the narrowest capacity | 6 s | 46 | 1.1% |
| and the delay plus the last 3 s of excess | 6 s | 20 | 1.5% |
| and a line whose time is up goes by the raw delay | 6 s | 23 | 1.2% |
| **and from 25% of that capacity, with an alarm from 12 s** | 6 s | 28 | 0.9% |

Fewer misses and fewer refusals pull against each other. Nearly all plain refusals are bursts of status that meet a burst of SOS or a line of hubs, with real delays of 15 to 30 s.

**The foreseen queue had to fade.** As an integral it held `bluetooth`, told a fifth of its rate, to under 2% of its status: the capacity was wrong, so the mesh never carried enough to correct it.
Bounding it by the measured delay gave 14 to 26%. As the last few seconds' excess, added to the delay, it gave 38%. That is a PD controller whose D comes from a model.

**The narrowest of many phones is an outlier.** In a thinned valley, one phone that wrongly took itself for a hub made the capacity a tenth, and 3,587 sends were refused.
So it counts in full only among 100 phones.

## Large meshes

They ignore the first 12 s of delay. That is safe only while the trouble is one phone's.

| what ends the allowance | result |
| --- | --- |
| The peak of fresh traffic nears a third of a radio | A phone that had just mended a link saw such a peak, and up to 266 sends were refused on 8 km of heavy valley. |
| Traffic beyond the capacity | `bluetooth` broke reach on most seeds. A full mesh delivers only what it can, so the excess is never heard. |
| The same, kept for a minute | `bluetooth` grown to 3,000 phones (seed 13) broke reach 7 million times. |
| **A delay or an excess of 1.3 to 2.6 s at the origin itself, fading over 30 s** | 2,165 times, where `7fbccfa` has 2,575. The heavy valley, on 14 km, still refuses nothing. |

So a mesh of thousands that is offered twice what it can carry still breaks the promise for a few phones. Delay from backlog is left out of this rule,
since in the heavy valley every phone has some. Only 1.3 s was run at both ends.

## Boats behind one boat

`bluetooth-boats` still misses on some seeds. In each that we traced, a group of boats hangs on one gateway boat, whose radio must take in the history and send it on.
With perfect swarming behind it that takes 45 s, and with two copies 68 s, where the promise gives 60. Each row is seeds 11 to 34.

| option | runs that broke reach | late pairs | median heal p99 |
| --- | --- | --- | --- |
| Backlog counts once it is late, with 24 s to spare | 6 | 14,491 | 54 s |
| **It counts at once, with 40 s to spare** | 5 | 3,722 | 49 s |

A smaller pull window, shuffled asks and the loss of the bridge's larger window gained nothing more. Plain worlds refused 0.94% where they had refused 0.91%.
We first left this out because it cures so few runs, and took it when we counted the pairs. It would refuse thousands of sends in a valley, so it is for meshes of up to 1,000.

The 16 slowest of 45 seeds were then run again. They were picked for failing, so any change of the draw flatters a row.

| option | runs that broke reach | late pairs | most sends refused |
| --- | --- | --- | --- |
| As above | 9 | 6,028 | 5,808 |
| 55 s to spare | 6 | 5,110 | 5,743 |
| A link hurries much sooner | 7 | 7,613 | 5,808 |
| **The delay weighs 2, and not 0.7** | 4 | 1,056 | 5,618 |
| 55 s, and a weight of 1.5 | 3 | 1,609 | 5,837 |
| and the sooner hurry | 3 | 949 | 5,885 |

To refuse harder at the start refuses no more in all. We took the one change that does most.

## A false alarm in the heavy valley

Three full runs had refused nothing, and we took the alarm to be safe. After a batch of unrelated changes to the tree, the 14 km valley's p99 went from 4.4 to 9.8 s.
`bench/gap` put 5.9 s of that before the save. **We suspected the new rule for an origin's own delay, and were wrong.** A log of every phone with a delay over 6 s showed boats:

- An ordinary one owed 9,600 messages with 45 s left, came at 141 a second, and reported 13 s. It was slow only because credits paced it, and a hurry would have cured that.
- Some had measured their 20 Mbit/s as 6 to 10, and reported up to 26 s.

The alarm went off in four of six runs (three seeds, two settings each), so the earlier runs had been lucky. In a large mesh, backlog now counts only if it would be late at twice its pace, with nothing to spare.
Why those boats underrate their radios even with 40 trains is not known.

## `town` at 1,300 a second

Seed 11, one run each. The target is a p99 of 5 s with nothing refused.

| option | spread p99 | heal p99 | refused |
| --- | --- | --- | --- |
| **A wave of backlog makes a link overrun, so that both ends pull** | 6.0 s | | 0 |
| It does not, in a mesh with side lanes | 8.8 s | 47.6 s | 32 |
| and a link hurries later (45% of the radio, 15 s to spare) | 6.9 s | 54.0 s | 0 |
| and credits leave more of the radio idle | 9.0 s | 52.6 s | 90 |

The second also took `long-absence` from 42.6 to 48.1 s of healing. Hurrying earlier, with 24 s to spare, took it to 40.2 s, and its spread p99 from 2.13 to 2.25 s. We kept 20 s, since spread time is the number.

## No gain

Oldest first across incoming links, or across the links of a slow radio. Counting a slow radio's airtime in ages. Pulling SOS by age. Three copies, and not two, for the narrowest phone.
Each was within the noise, together and apart.
