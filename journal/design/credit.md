# Credit for status, pooled along the tree

A prototype, which is not in the product. Commit `83c7be1a` has it, on top of the unfinished backbone at `561392cf`. `FL=credit` turns it on in place of today's gate.
A model ran all the trials. Times are seconds. It is the sharing half of [one admission](path-and-room.md): no place reports its own room yet.

**In short:** of four designs, only credit that is pooled along the tree neither overshoots nor refuses an even load that fits. In the mesh it answers within a second, and takes `quarter-air`'s p99 from 10–13 s to 3–4.
It is not ready. It refuses 1 to 8% in slow or crowded meshes that have room, saves less under overload, and broke promises in one run of 23.

## The problem

Today's gate makes status wait up to 26 s unsaved, and that wait is the headline on shared air. A status should be saved or refused within a second.
But shared air carries about 75 messages a second. Among 40,000 origins a fair share is one message in nine minutes, and word takes 6 s or more to cross the valley.

**An origin cannot decide alone.** For those seconds it hears the same whether it is the only sender or one of 40,000. Any rule that saves the first case saves the second, which is nine minutes of air.
So it must ask somebody who speaks for many, and who is within a second's round trip. The same argument gives a limit for any design: in the first seconds of a load, a corner can have only what would be safe if every corner took as much.

## The design

Package `credit` is pure, and has 140 lines.

- **Pools.** The subtree sizes that adverts already carry cut the tree into pools of K phones. A node keeps the purse of as many whole pools as it has below it, less those that its children have. So pools never overlap, and cost no record.
  K is a power of two, large enough for a purse to hold about five messages, and at most a sixteenth of the mesh. Where room is plentiful K is 1, and nobody asks. The root has 15% extra, since its neighbours have nobody else to ask.
- **Purses.** Together they fill at the room, and hold 3 s of it where the room is a guess, or 10 s where it is sure. Up to three quarters goes to the purses that have lately paid, and the rest by phones. That moves credit to a busy corner.
  Use counts only once the others have had time to hear of it, and earns at most three times itself.
- **Claims.** A status sends five bytes up the tree, until a purse pays or the round trip would pass 0.8 s. The claim collects its own way back, a byte a hop, so relays keep nothing. It does not wait for a wave.
  A relay that has passed a denial down denies claims that are no lighter for half a second.
- **Heavy senders first.** A claim says how much its origin has saved in the last 20 s. The heaviest must leave 60% of a purse to lighter ones.
- **No answer within a second** counts as a grant while the mesh is calm and under 90% full, since links break in a mesh with room too. This is outside the bound.
- **The gauge** finds the room of a place that cannot read it off. It starts from a guess, tries 30% more in each memory (4 s and twice the lag) while that is used, and learns downwards from what is carried when there is a queue.
  In the prototype every node runs it on the tree's dearest price and longest delay, which it still takes from today's estimator. The guess for crowded air is 36 KB/s, SOS included.

## Four designs in a model

`go run ./bench/credit -seed 21` takes a few seconds. One queue carries 75 messages a second, and up to a third less when it is long. It has no SOS, backlog or breaks, and the tree stands still. All designs use the same gauge.
The valley has 40,000 phones, 100 hops each side of the root, and a lag of 6 s. The town has 4,000, 10 and 1.5 s. A hop takes 25 ms. Seeds 1 and 11 to 13 served for tuning.

| design | rule |
| --- | --- |
| balance | Each phone has an equal share, and saves up for one message. |
| lot | Each status is saved by a chance that all share, worked out from what they hear. It starts at 1. |
| wary lot | The same, but when nothing is heard the chance is that at which all phones at once would fill 15 s. |
| purses | As above. |

Cells are the worst queue, and the percentage saved. Loads are multiples of the room, and begin in one step. Queues of over 30 s are bold.

| valley | balance | lot | wary lot | purses |
| --- | --- | --- | --- | --- |
| 0.7 | 0.1; 9 | 0.2; 100 | 0.2; 86 | 0.2; 100 |
| 0.5, all from the farthest 2% | 0; 3 | 0.2; 100 | 0.1; 86 | 0.2; 63 |
| 0.7, with the room guessed at half | 0; 4 | 0.2; 100 | 0.2; 82 | 0.2; 88 |
| 4 | 0.1; 8 | **52**; 16 | 28; 12 | 13; 19 |
| 4, with the room guessed 2.5 times too high | 3; 19 | **53**; 16 | **48**; 15 | **42**; 15 |
| 30 | 15; 3.3 | **405**; 13 | **54**; 2.4 | 13; 2.5 |
| every phone within a second | 21; 2.8 | **799**; 100 | 23; 3.0 | 3; 0.7 |
| 0.5, beside five runaways at 4: the modest senders' share | 0; 9 | **60**; 17 | **32**; 10 | 11; 84 |

| town | balance | lot | wary lot | purses |
| --- | --- | --- | --- | --- |
| 0.7 | 0.1; 56 | 0.3; 100 | 0.3; 98 | 0.2; 100 |
| 0.5, all from the farthest 2% | 0.1; 4 | 0.2; 100 | 0.2; 98 | 0.2; 99 |
| 4 | 4; 23 | 18; 21 | 13; 23 | 6; 24 |
| 4, with the room guessed 2.5 times too high | 11; 17 | 20; 22 | 17; 22 | 22; 20 |
| 30 | 24; 2.7 | **109**; 3.6 | **43**; 1.9 | 7; 3.1 |
| every phone within a second | 19; 25 | **79**; 100 | 21; 28 | 3; 7 |
| 0.5, beside five runaways | 0.1; 61 | 19; 18 | 15; 19 | 8; 95 |

On seeds 22 and 23 the purses' queues were within 2.5 s of these, and their shares within 4 points. An answer takes 0.4 to 1.0 s at p99, and a claim with its answer 4 to 18 hops.

Only purses both save all of an even load that fits and stay short under any load. They fail in two ways. A far corner of the valley is refused a third of a load that fits, while its share grows. And **no sharing can make up for a room that is guessed too high.**

### Liars

| lie | harm |
| --- | --- |
| Claims at ten times the room, as a rare sender, and sends nothing | It drains only the purses on its way up. In the model, at a load of 0.7, honest status was refused 3 to 8% with the liar at the far end, and up to 3% with it beside the root (three seeds, both grounds). |
| A false price or delay | The room falls to the floor that it has today, 0.9 KB/s on crowded air, less SOS. A property test holds that. It was not run in the mesh. |
| A relay denies every claim | Its whole subtree saves no status. **That is new, and has no floor yet.** Not run. |
| A false size | It dilutes every other pool, until use moves the credit back. Not run. |

A node that saves without asking is a flooder, as it is today.

## In the mesh

By the simulator's verdict, with one program and the switch off or on. Seeds 1, 2 and 501 served for tuning, and these did not. The *full quarter* is `quarter-air-long` at 200 a second, with sends cut at 90 s and the run at 125.
Cells are the p99 of any message, that of SOS, and the percentage of status refused.

| world | seed | today's gate | credit |
| --- | --- | --- | --- |
| *with room* | | | |
| `village` | 601 | 0.4; 0.3; 0 | 0.4; 0.3; 0 |
| `quarter-air` | 601 | 12.8; 2.0; 0 | 2.6; 2.3; 0.9 |
|  | 602 | 12.2; 2.6; 0 | 3.6; 2.0; 1.6 |
|  | 603 | 10.2; 2.6; 0 | 2.9; 2.4; 1.2 |
| `town-air` | 601 | not run | 3.9; 3.3; 7.9 |
| `phone-village` | 601 | 5.0; 4.4; 0 | 5.3; 4.2; 3.0 |
|  | 602 | 4.8; 4.9; 0 | 6.8; 7.1; 0.8 |
|  | 603 | 13.5; 11.9; 0 | 14.2; 14.0; 1.4 |
| `phone-return` | 601 | 23.0; 10.5; 0 | 10.2; 10.2; 5.1 |
| *overloaded* | | | |
| `shelter` | 601 | 27.1; 4.0; 72.6 | 9.5; 5.0; 78.6 |
|  | 602 | 27.6; 2.8; 75.3 | 9.5; 4.2; 77.6 |
|  | 603 | 27.6; 3.2; 77.3 | 10.5; 4.4; 81.4 |
| `far-crowd` | 601 | 29.5; 3.7; 87.2 | 6.4; 2.7; 90.1 |
|  | 602 | 31.1; 2.4; 87.8 | 2.9; 1.9; 91.1 |
|  | 603 | 32.3; 3.5; 82.8 | 8.2; 1.7; 90.5 |
| the full quarter | 601 | 32.4; 6.7; 76.8 | 16.7; 7.2; 81.3 |
|  | 602 | 32.8; 4.8; 74.1 | 16.9; 7.9; 81.8 |
|  | 603 | 32.2; 5.1; 72.6 | 17.0; 8.2; 79.2 |
| `town-air-full` | 601 | not run | 14.0; 9.4; 89.7 |
| `phone-surge` | 601 | 31.2; 7.1; 44.2 | **18.4; 11.2; 39.1** |
|  | 602 | 30.8; 9.3; 45.4 | 15.4; 11.4; 41.2 |
|  | 603 | 35.8; 12.5; 56.1 | 23.0; 15.7; 46.6 |
| `surge` | 601 | 38.7; 1.5; 41.7 | 13.9; 1.5; 57.6 |

Every run kept every promise, but for the bold one. With credit, a save took at most 1.0 s at p99. With the gate it took 26 s in every overload, and 8 to 11 s in `quarter-air`.

- **`phone-surge` 601 broke reach 79 times, and never-lost 730 times.** The breaches that the report lists are old messages which a drifting phone lacked from others of its own cut-off group. The cause was not traced.
  It also broke with a burst of 3 s, with no trust in silence, and with half the full delay. A piece that stays apart gets the whole room after 20 to 40 s, and owes all of that when it rejoins. That is a suspect.
- **A mesh with room refuses status,** up to 8%, where the gate refuses none on the small worlds. `town-air` is allowed 3%.
- **Overloaded air saves less,** by a tenth to nearly a half, and SOS are 0.5 to 3 s slower in `shelter` and the full quarter. `town-air-full` saves 10%, and must save 15%. In traces of seed 1, the first seconds overshoot, and the room is then shut for about 10 s.
  `far-crowd` has no overshoot, but its farms take 50 s to get the room that there is.
- With no trust in silence, `phone-surge`'s SOS took 6.4 and 8.3 s on 601 and 602, for 11.2 and 11.4. So that rule seems to leak on slow radios.

## What failed

Figures are the model's valley on seed 1, as the worst queue at a load of 4, and with every phone at once.

| step | 4 | all at once | commit |
| --- | --- | --- | --- |
| A purse at every node for its whole subtree, which borrows from its parent's | 51 | 231 | `893c9859` |
| The claim also says what the purses below have granted, and use earns at most twice itself | 30 | 179 | `1409a460` |
| Pools that do not overlap | 34 | 4.4 | `fc17a495` |
| Use counts only once it is old enough to have been heard | 12 | 3.9 | `41c0170b` |

- **Nested purses,** as in a router's hierarchy of token buckets. On a trunk a hundred nodes each have half the mesh below them, and all lend that half at the same moment.
- **A purse's prompt use, over the mesh's late total.** Each takes itself for the only busy one.
- **Handing out spare room twice,** with a burst of 2 s. The far corner saved 68% and not 55%, but a load of 4 queued for 28 s and not 12.
- **40% for the root.** The far corner fell to 43%, and `quarter-air` gained nothing.
- **A gain of three, by itself.** The far corner rose to 69%, at 16 s. But a property test then found 18% too much paid from a very small room, so the total now falls as late as the use does.
- **Timing a claim by the links' usual round trip.** That includes the wait for a wave, so claims turned back after four hops. `quarter-air` 1 refused 4.9%, and 0.6% with the least round trip and a burst of 3 s for 4.
- **Other guesses for crowded air.** At 40 KB/s, the full quarter's SOS took 6.9 s and `quarter-air` refused 0.6%. At 30 KB/s those were 5.5 s and 1.5% (seed 1). `shelter` carries about 17 KB/s, so no one figure suits all.

## Wrong guesses

- That credit must be "a chance or a turn". A chance cannot be both open and safe.
- That a hierarchy would be safe because parents are charged for their children. They are charged too late.
- That the sharing was the whole of the hard part. Once that holds, the first guess of the room decides the overshoot.
- That a price would warn before delay does. In `shelter` the delay was 3 s while the price was still 1 s, and 13 s two seconds later.

## What is next

1. **Trace `phone-surge` 601,** and bound what is saved on no answer, or in a piece that is cut off.
2. **Measure the air's room before it is full.** A guess that is too high seems to be what slows SOS in `shelter` and the full quarter, and it would break reach in the valley. Try the wait for air at light load, by the census: idle `shelter` already has a price of 0.25 to 0.5 s, and the idle quarter has none.
3. **Refuse nothing where there is room.** Count denials by cause, in `town-air` first. On the small worlds' seed 1 they were claims that ran out of time, small pieces that had broken off, and the half second of denial after either. Try a second claim within the second, and let a full purse spill to its parent.
4. **Carry `Room` in `wire.Side`,** and run the gauge at the place. Then add the other two reporters. A narrow bridge has about 0.55 of its path's rate. A processor that is outrun has the rate that it is getting through. Neither has been tried with purses.
   Air should report a median over neighbours, since single phones see prices of 2 to 3 s in a mesh with room.
5. **A floor under a relay that denies all:** ask over a second link, or take a denial for silence while the node itself hears a mesh with room.
6. **Run what was not:** the valleys, hubs and links that take turns, a far corner with a load that fits, bursts from one gateway, unequal senders in the mesh, hostile phones, the random worlds, and the mesh's own tests with the switch on. `ParseClaim` needs a fuzz test.
7. **Then delete** `share.go`, `origins.go`, `gate.go`, most of `signal.go` and the long wait in `intake.go`. `Full`, `Risk`, `Decide`, `MostWaiting` and `RetryAfter` still go by the old gate, and a burst that waits 26 s today will be refused.
