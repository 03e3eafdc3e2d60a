# Loaded worlds: the last misses under overload, and bursts of SOS

## The problem

After "Hold a message back only while its deadline is safe", about one in seventy of the `overload`, `unequal` and `mixed`
worlds still missed, and about one plain world in ten thousand. The aim is one in 500, and none. Under 1% of plain sends
may be refused, and `bluetooth` must still save 30% of its status. Nearly every cure for the first costs one of the other two.

## The method

A count of misses cannot tell two designs apart: 25 in 1,700 worlds has a noise of 5. So three things were changed.

- **The measure** is the age of the oldest message that any phone was owed and lacked, from 12 to 30 s.
- **The worlds** were those where that had been over 21 s (120 to 190 loaded ones, 50 with a burst of SOS), each run with a new draw of the radio.
- **Every switch was drawn at random in every run**, 20 to 35 at a time, and its effect fitted with a term for each world.
  So 3,000 to 6,000 runs measure all of them, each to about 0.15 s and 0.8 points of misses. A round with dead switches showed that noise to be a little understated.

The cost was fitted in the same way on the 131 plain worlds of seeds 1 to 4,000 that refuse anything or come near the deadline.
One point there is about 0.055% of all plain sends. All of this is the simulator, with the switches in a throwaway copy.

## What the misses were

I expected the signal to be too weak. More often **a line of waiting status was emptied all at once**:

- at a break or between turns at a hub, when the piece heard no delay and no narrow phone, and took the mesh for idle;
- when its 26 s were up, since `Spare` went by the worst single hop and a message meets several;
- at the start, since an origin's rate grew threefold a second, and word took four.

## What each switch gains

Misses are points among the hard worlds, of 7 to 15 in all. Where a switch was in several rounds, this is their range.

| switch | fewer misses | more plain refusals | kept |
| --- | --- | --- | --- |
| The delay counts 2.2 times, not 1.5 | 1.2 to 3.5 | 0.4 to 1.2 | small meshes |
| An origin grows twofold, not threefold | 1.6 to 4.0 | 0.3 to 0.8 | small meshes |
| It starts at 1.2% of the mesh, not 3.1% | 0.1 to 3.2 | 0.4 to 1.1 | small meshes |
| 55% of a radio is usable, not 75% | 0.1 to 2.4 | 0 to 0.8 | small meshes |
| No spare room for 30 s after turning status away | 2.3 | 1.0 | small meshes |
| A phone that is cut off keeps its last rate | 1.7 | 0.2 | yes |
| A shortage lasts only while status keeps coming | none either way | **4 fewer** | yes; it pays for the rest |
| No joining in pulling when the mesh is full (deleted) | 1.0, and 2% more saved | none | yes |
| A delay is believed from 12 to 17% of the narrowest phone, not 25% | 1.7 to 3.7 | 1.1 to 2.4 | no room left |
| The same from 45% | 11 more | 4 fewer | no |
| Remember the load beyond a link that goes silent | 0.8 to 3.1 | 3.2 to 4.5 | no |
| `Spare` up to 16 s, not 26 | 2.5 | 4.2 | no |
| Ages count 1.1, not 0.75 | 0 to 3.3 | 0.7 to 1.3 | no |
| Any waiting line counts as a shortage | 1.6, and 17% less saved | 1.8 to 3.6 | no |
| The forecast's excess needs no other sign | 1.2 to 3.7 | 0.3 to 1.1 | no room left |

No gain: slow growth after a shortage, a slowly rising capacity, counting backlog or radio time, a longer memory of the
excess, faster rise of the gate, a lottery for an origin's first message, and weighing the delay more only at hubs.

`Spare` in a small mesh also goes by the weighed delay. That was measured on one world, `overload` 3, over 24 draws: 0.7 s, for
1.0 of plain refusals. That world, 80 phones at 58 kbit/s, misses on 6 of the 24 with any of these designs, and without them.

**Why only small meshes.** With the first four everywhere, `bluetooth` (1,000 phones) saved 25% of its status. The worst delay of a
thousand phones is an outlier, and that of forty is one hop of several. The random worlds have up to about 120 phones, and nothing was
measured between that and 1,000, so the limit of 250 is a guess.

**Nearly all plain refusals are at hubs.** Turns give a standing delay of 3 to 5 s, which holds the gate nearly shut, and a burst waits
its 26 s. The first refusal used to make the overload "lasting", and so took the whole line with it. That is the 4 points.

Together, on 1,309 worlds of the three families, misses went from 23 to 13. Some of those had been tuned on. On 1,328 fresh ones there were 5, and 3 once `Spare` went by the weighed delay.
`docs/engineer/performance.md` has the final count.

## Bursts of SOS

An SOS was always pushed on the tree. In a burst it waited there for seconds, the neighbour got it round by a lazy link, and
pushed it back, not knowing who had it. One origin took 91 duplicates beside 111 new messages.

| switch, on the 50 worlds | slowest message | over 26 s, of 14% |
| --- | --- | --- |
| **Announce it once 0.3 s of SOS wait on the link**, unless that is a bridge | 1.1 s sooner | 5 points fewer |
| The same from 0.05 s or 1 s, by origin, or over bridges too | the same | |
| **No joining in pulling** | 0.4 s sooner | 3 points fewer |
| Push an SOS that is over 3 s old to neighbours that pull | later | more |

My suspects were wrong: the order of overdue pulls, the flood mark, the shuffle and the size of the pull window make no difference that can be measured.
Nor do more patience, or more or fewer frames in the radio. The bursts that still miss take 5 to 7 s of the radio for one copy. Three
copies are then 15 to 21 s, and a dozen hops on radios that full add the rest.

## A radio that is faster than it says

With `bluetooth` told 0.28 for 1.4 Mbit/s, four trains left the median reading at 0.71, and a tenth of the phones under 0.45.
A radio whose word has proved too low now goes on being timed: 1.09 and 0.84 after 30 s. Longer trains changed nothing.
