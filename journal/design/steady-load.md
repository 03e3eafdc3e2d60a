# A steady 75 a second in the town, and what the backbone left worse

This follows [the backbone](backbone.md) and [one admission](one-admission.md). A model ran all the trials, in `sim` unless it says otherwise. Times are seconds.

## The problem

The town on three channels should carry 75 messages a second, and refuse at most 3% of status. It refused 2.4 to 12%. Two worlds have gone by that name.

- *Steady* is `town-air-full` at 75 a second. No boat is away, so the load starts in one step at 30 s.
- *Boats* is `town-air` at 75 a second. From 60 to 90 s it also carries the boats' backlog, which is about 45 a second more, and its busiest air is 95% full.

## Four causes

A trace printed the room, the price and what was heard, at every refusal and every 2 s at a few phones.

1. **A full channel passed for a thin line.** A survey began while a crowd made its links, and ended on full air. Its train was late by one channel's wait, so the path was measured at 7 KB/s.
   That link told the whole mesh of its room for 45 s, while the price was zero. The quarter at a steady 75, seed 1, refused 73%.
   **Fixed:** a train must now add four times the price more. That seed then refused 8%, with the next change and the longer wait below.
2. **The gauge learnt from a price with no traffic behind it.** A town's first ten seconds fill its air with trains and hellos, at a price of 3. The gauge took that for proof that the air carries 40% of the guess, and remembered it for two minutes.
   On *Steady* 502 the load then met a room of 8 KB/s, for 28. **Fixed:** a price is remembered only as far as messages were flowing. By itself that changed nothing in *Boats*, whose step comes later.
3. **The first heavy load finds the bad links.** About 10 s into it, at 33 KB/s, the dearest air costs 2 to 4 for some 6 s, while the tree's count swings from 2,900 to 5,000.
   The room halves, and takes 15 s to come back. The same town then carries 46 KB/s at a price of 0.25 to 2. **This is what is left in *Steady*.**
4. **On one seed in ten the tree does not recover.** On seed 702 the price went on to 8.5 although the room fell to a tenth, and the count fell to a third. That lasted 25 s. Why was not traced.

## What was tried against the third

Cells are the median percentage refused, on seeds 701 to 710 or the first 6 or 8 of them. *Full* is `town-air-full` at its own 200 a second. All rows have the first fix.
All but the third and fourth also leave jammed spare links open, which [changed nothing here](#real-nodes-behind-one-queue).

| trial | *Steady* | *Boats* | runs that broke reach |
| --- | --- | --- | --- |
| The first fix alone | not run | 6.7 | none of 10 |
| Both fixes (**kept**) | 6.7 | 6.6 | 1 of 22: *Full* 702, twice |
| And status waits until dear air has lasted about 14 s, as it does on the radios | 5.4 | 5.0 | 1 of 26: *Boats* 707, once |
| The same, in the quarter on seeds 1 to 4 | 1.1 | 0.3 | none of 12 |
| The same, in the town with those links left open | 6.2 | 4.9 | none of 18 |
| That, and the room grows up to a price of 2.7, not 2 | **2.1** | **3.0** | 1 of 22: *Full* 702, **284 times** |

**The last row meets the target, and was not taken.** A load that does not fit looks the same for its first 15 s, and there that row took *Full* 702 from an SOS p99 of 15 or 16 s to 23.
The longer wait gains a point or two, and puts off every refusal in an overload, so it was left too. The cure is in the fourth cause: once the tree holds at a high price, the room can be bolder.

**100 a second is out of reach.** At 75 with boats, messages take 63% of the busiest air and access 22%.

## Why the far crowd is slow

On seed 4, the farms saved 77 KB/s while a phone in the crowd got 38. Their gauge grows from what *they* hear, and that is each other.
For 14 s the price stayed at 0.5 to 0.75, so the queue was at a few links, and not in the air. And the delay that they were told was under 1.3 s, since the first 2.4 s of the worst phone's are excused among 480.
So about 10 s of traffic is queued before anything shrinks. A link of the backbone that has a queue could report its rate, as a line does. That was not built, since it must first be tried on the valley's trunk.

74 runs of the reference scenario, on trial builds, kept every promise. But one draw of `TestStatusFromQuietAirDoesNotChokeAFarCrowd` broke reach 26,000 times, on a build that left jammed spare links open.

**A wrong guess:** that status which had waited 26 s was lent credit all at once. To lend none on dear air changed no figure on ten seeds.

## Real nodes behind one queue

These are `bench/shaped` for 60 s, three times each in turn, on a machine with 100 to 200 runnable threads. *Now* has both fixes, and the longer wait.

| | `d15e774e` | now |
| --- | --- | --- |
| The chain: calls' p99 | 2.0, 2.7, 2.8 | **4.2, 4.7, 6.3** |
| The crowd: calls' p50 | 1.2, 1.2, 1.1 | 0.7, 0.6, 0.5 |
| their p99 | 11.8, 6.1, 6.7 | **10.0, 9.2, 8.7** |
| status' p50; p99 | 25 to 26; 31 to 33 | 3.3 to 5.6; 18 to 22 |
| status saved, of 3,000 | 514, 671, 573 | **381, 376, 364** |
| dials | 7, 19, 28 | **141, 176, 118** |

**The chain's tail is its padding,** which probably means the first seconds after linking. In one run of 40 s each, the p99 was 6.9 s, 2.8 without surveys, and 0.04 without trains.
**The crowd remakes its links in vain,** since every link has the same queue. With jammed spare links left open, calls took 1.3, 4.6, 8.6 and 5.3 s at p99, for 9.8, 9.1 and 2.7. It dialled as often.
That deletion was withdrawn when the far crowd's test failed with it.

## The mixed valley's tail

The preset's seed 1 of `tidewater-mixed` went from 15.5 to 21.4 s. **One phone sets that figure.** It has 2.5 Mbit/s, three phones in range and one link, and was last for the 140 slowest messages, while one phone in a hundred had them within 5 s.
In the whole valley only three phones were ever 6 s behind. The two that were printed had slow radios, three quarters full with backlog and copies for others.

| p99, and breaches of reach | `d15e774e` | now |
| --- | --- | --- |
| `mixed-town` 701 to 703 | 6.7, 16.5, 17.6 | 7.0, 11.6, 27.5 **with 3** |
| 3 km of `tidewater-mixed` 2, thinned to 40 neighbours | 20.2 | 14.5 **with 83** |

So the figure swings by a factor of three with the draw, but **the breaches are new.** In the thinned world a slow relay was the only way to two branches, and three copies filled it.
The fair rate held everybody's status for that, for 13 s at p99. Credit does not. Among thousands the first 12 s of the worst delay are excused, and the radios' guess is seven times this load and only halves with each 3 s more.
A relay reports its own room only under 7% of the usual rate. It should do so whenever the tree stays on it and it is full. [That bug is open](../bugs/open/slower-relay-holds-no-status.md).
In the town, the late phone was slow too, but had five to seven links. Three or four were eager, and up to half of what it took in was duplicates. Why was not traced.

## Where it stands

These are of `de33cfd5`, on new seeds from 801 and over all phones. The referee judged every run at its watched phones, and agreed. [The manual](../../docs/engineer/performance.md#on-shared-air) has the other worlds.

| medians | must | aim | now | promises |
| --- | --- | --- | --- | --- |
| `town-air`: any message; SOS; refused | 7; 5; 3% | 3; 3; none | 5.0; 4.0; none | kept in 10 of 10 |
| `tidewater-air`: the same | 20; 14; 5% | 14; 10; none | 17.1; 13.6; under 0.1% | kept in 3 of 3 |
| `town-air-full`: SOS; status saved | 10; 15% | 5; 35% | 8.4; 29% | kept in 10 of 10 |
| *Boats*: refused | 3% | | **5.8%** | **seed 809 broke reach 35,320 times, and never-lost 56** |

The valley's three runs took 17.1, 17.8 and 14.2 s, and their SOS 13.6, 14.0 and 12.1, so that must has little margin. A save took 2.4 to 4.1 s at p99.
[Hops and the wait for air](backbone.md#at-full-size-with-one-admission) still stand in the way of its aims. Plain `tidewater`, and new seeds of its heavy and mixed forms, were not run.

## What could not be deleted

The backbone and credit added about 1,130 lines to `internal/mesh`, after the fair rate's 530 had gone. The plan was that they would add none.
What they bypass on shared air is what free air and Bluetooth still run on: side lanes, credits for backlog, batches, trains and the guess at a stopped parent. A search for functions with no caller found none.
The rules for shared air that have no clear gain by themselves come to under 150 lines, and the one that was taken out had to go back.

The trials' switches are in the history as `36832d77`, and the build that leaves jammed spare links open as `c6a49ce8`.
