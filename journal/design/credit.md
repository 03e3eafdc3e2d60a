# Credit for status, pooled along the tree

This is the first build, for shared air, lines and processors. [One admission](one-admission.md) took it to every medium, and has the latest figures.
A model ran all the trials, in `sim` unless it says otherwise. Times are seconds. [The manual](../../docs/engineer/protocol.md#credit) has the rules as they are.

## The problem

The gate made status wait up to 26 s unsaved, and that wait was the headline on shared air. A status should be saved or refused within a second.
But shared air carries about 75 messages a second. Among 40,000 origins a fair share is one message in nine minutes, and word takes 6 s or more to cross the valley.

**An origin cannot decide alone.** For those seconds it hears the same whether it is the only sender or one of 40,000. Any rule that saves the first case saves the second, which is nine minutes of air.
So it must ask somebody who speaks for many, and who is within a second's round trip. The same argument gives a limit for any design: in the first seconds of a load, a corner can have only what would be safe if every corner took as much.

## The design

Package `credit` is pure. `admission/room.go` finds the room, `claim.go` asks for credit, and `line.go` decides how long a status waits.

- **Pools.** The subtree sizes that adverts already carry cut the tree into pools of K phones. A node keeps the purse of as many whole pools as it has below it, less those that its children have. So pools never overlap, and cost no record.
  K is a power of two, large enough for a purse to hold about five messages, and at most a sixteenth of the mesh. Where K is over 1 the root has 15% extra, since its neighbours have nobody else to ask.
- **Purses.** Up to three quarters of the room goes to those that have lately paid, which moves credit to a busy corner. Use counts only once the others have had time to hear of it, and earns at most three times itself.
- **Claims.** A node has one out at a time, for its whole line, so a processor is not asked 10,000 times a second. It collects its own way back, and relays keep nothing. None goes up a narrow line, where it would cost a third of a message.
- **One room for the mesh.** A line's end reports what it can send, plus what it is getting the other way, since that does not pass it. A purse at each place would be exact, but a claim would have to visit every place: sites round a hub would each fill their own line, and swamp each other's.
- **No age on the wire.** Word of a room goes with its branch, and the tree has no loops. A node keeps it for 5 s, or 30 s if it has lost phones too.
- **Waiting is decided by what the node hears.** A denial says little, since a claim may die on a moving tree. So a status is refused after 1 s only if others use 80% of the room, and may wait 26 s if they use half.
- **The air's gauge** runs at every node, on the tree's dearest price. A gauge at the place would make the room the least of thousands of noisy reports.

## Four designs in a model

At `83c7be1a`, `go run ./bench/credit -seed 21` takes a few seconds. One queue carries 75 messages a second, and up to a third less when it is long. It has no SOS, backlog or breaks, and the tree stands still. All designs use the same gauge.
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

## In the mesh

Cells are the p99 of any message, that of SOS, and the status refused. Seeds from 201 were not tuned on. These runs came **before the last three changes** of the table of steps below.

| world | the gate | credit |
| --- | --- | --- |
| `town-air` 201 to 203 | 19 to 24; 4 to 5; 0 to 1%, on other seeds | 4.1, 4.3, 8.4; 3.2, 3.8, 5.3; 0.1 to 0.3% |
| `tidewater-air` 1 | 36.2; 17.0; 9%, before the backbone | 25.8; 11.9; 8.1% |
| `town-air-full` 201 to 203 | SOS 7.3 to 9.7; 76 to 81%, on other seeds | 8.2, 12.4, 10.1; 5.7, 6.9, 6.2; 82, 78, 85% |
| the same at a steady 75, 201 and 202 | | 8.7, 14.7; 5.7, 5.2; **24, 19%** |
| `shelter` 201 to 203 | 27; 3.3 to 4.8; 73 to 78% | 9.6 to 10.9; **4.7 to 7.1**; **84 to 86%** |
| `far-crowd` 201 to 203 | 30 to 36; 3.2 to 3.8; 87 to 90% | 9.0 to 12.6; 3.5 to 4.4; 87 to 88% |
| the quarter on 12 channels at 800 a second | **promises broken** | **promises broken** |

Every other run kept every promise, as did five more seeds each of `shelter` and `far-crowd`. The gate's refusals leave out the status that still waited at the end.
On Bluetooth the gate still rules, and two seeds each of `phone-village` and `phone-surge` gave the same figures as before.

**The valley's status waits for credit after the boats' step,** up to 14 s. Its load goes from 45 to 105 KB/s at once, while the air costs under 1.2 s. The room was twice the load, but the purses paid only 60% of it:
three quarters went by use to the pools that had been sending, and the boats were in others. The room then grew by a tenth each 3 s, since a mean over a valley's lag is slow.

[The manual](../../docs/engineer/performance.md#on-shared-air) has the figures after those changes. `town-air` 301 took 25.1 s with the gate, and 5.3 with credit. `mixed-town` 201 and 202 gave the same figures as the gate. The quarter on 12 channels at 200 a second, seed 1, went from 1.0% refused to none. In the valley, on seed 301, a status still waits 12 s for credit at p99. That is what keeps it from 20 s.

**The large `far-crowd` may be worse.** Among 1,576 phones, seeds 201 to 203 broke reach on none with the gate at `20066086`, on one with the gate just before credit, and on two with credit. That bug was open, at 3 seeds of 6, so three seeds cannot tell luck from harm.
In a trace of 201, most phones had side lanes and went by the gate throughout. Why its run differs from the gate's at all was not traced: pieces that lose their side lanes go by credit, and no longer have the gate's rule for a far crowd.

### What the air's price shows

With a fixed room, on seed 1. The price is that of the dearest air, as the tree tells it.

| world | room, KB/s with SOS | price | result |
| --- | --- | --- | --- |
| `quarter-air` | no limit; it takes 15, then 31 | 0 to 0.75 | p99 2.8 |
| the same on 12 channels, at 200 a second | no limit; 60, then 127 | 0 to 0.25 | p99 6.4 |
| the quarter at 200 a second | 45 | 3 within 9 s, and then 8.5 | reach broken 7 times |
| the same | 70 | | reach and never-lost broken |
| `shelter` | 20 | 8.5, and then about 1.2 | p99 8.2 |
| the same | 36 | 8.5 | reach and never-lost broken |

So no fixed room suits all, and the price rises 3 to 9 s before anything is a second late. Under a price of zero it says nothing: a tenth and a half of the air look alike.

### Each step, in the order tried

One run a cell, on seeds that served for tuning.

| change | world | before | after |
| --- | --- | --- | --- |
| The reserve for light senders is part of a purse's share by phones, and not of all that it holds. Heavy senders go without credit in an idle mesh | `surge`, p99; refused | 10.8; 63% | 7.3; 58% |
| A piece is believed only once over half the mesh is lost, and the price that stops growth is 2 and not 1.5 | `town-air`, p99; refused | 5.8; 6.6% | 4.5; 0 |
| | the town at a steady 75, refused | 38% | 18% |
| A high price slows growth for 20 s | `far-crowd`, p99 | 18.4 | 11.6 |
| The guess is 32 KB/s and not 36, learns from full air, and gives way to SOS as they rise | `shelter`, p99 | 9.7 | 8.6 |
| The guess is 26 | the quarter at 200, p99 on two seeds | 16.4, 7.5 | 10.0, 9.6 |
| Purses hold 2 s and not 3 (not kept) | the same, refused | 79, 83% | 82, 86% |
| Purses share by phones all the room that is not in use, and use earns at most twice itself | not measured by itself | | |
| Status waits, and is not refused, while the air has shown no sign of filling | not measured by itself | | |
| A cluster with side lanes keeps the gate, and the gate keeps its rules for crowds | `far-crowd` among 1,576 phones, seeds that broke reach | 2 of 3 | **still 2 of 3** |

Deleting the gate's rules for crowds had left the farms of that large `far-crowd` with no rule at all, until they felt a delay. And in `mixed-town`, which has no shared air, one slow phone's word had put others on credit, and 1.2% of status was refused.

### Liars

| lie | harm | shown by |
| --- | --- | --- |
| A line or a processor with no room | Status falls to 200 bytes a second in the whole mesh, which is about one message in two seconds. **The floor was a fiftieth of a radio.** A true line of 5 kbit/s cannot be told from it. | `TestFalseWordOfNoRoomLeavesTheFloor` |
| A false price or delay | On shared air the room falls to 0.9 KB/s, less SOS. Elsewhere it is as before. | `TestNoWordOfStrainTakesTheLeastRoom` |
| A relay denies every claim | In a mesh under half full, a status below it waits: under 6 s among 40,000 with no lag, and by the sum up to 9 rounds of the lag. In a fuller mesh the phones that have no purse below that relay are refused. | `TestRelayThatDeniesAllStopsNoStatusInAMeshWithRoom` |
| Claims at ten times the room, as a rare sender | It drains the purses on its way up. At a load of 0.7, honest status was denied 3 to 8% with the liar at the far end, and up to 3% with it beside the root. | the model, three seeds |
| A relay grants every claim | Its subtree saves all that it is offered, as if it were one flooder. | not run |
| A false size | It dilutes every other pool, until use moves the credit back. | not run |

## Credit on every medium

Commit `f1ba4e8f`, on `20066086`, has no fair rate at all, and takes 196 lines from `internal/mesh`. The gauge then runs on the delay too. It was not taken.

| seed 1: p99; refused | the fair rate | purses alone | and a shared lot |
| --- | --- | --- | --- |
| `phone-town` | 13.6; 0 | 29.3; 28% (with a small lot) | 12.1; 1.5% |
| `phone-village` 2 and 3 | 13.5, 4.0; 0 | 10.7, 12.7; 5.4%, 0 | 11.8, 10.0; 1.5%, 0 |
| `phone-surge` | 39.1; 51% | 12.3; 59% | 13.8; 56% |
| `hub`, `rooftops`, `leipzig`: refused | none | none | `hub` none |

- **Purses are out of reach on Bluetooth.** A pool in `phone-town` has 128 phones, and a claim gets four hops. A third of the senders found none while half the room was unused.
- **The lot** lets any status go without credit, by a chance that starts at 1 and falls once too much has been heard. It gives up the bound on everybody starting at once, which the fair rate never had.
- **Fifteen of the node's tests failed,** most of them on the gate's own figures. Two were refusals with room: `TestLongFatPathIsFilled`, where a line that grew while the room doubled was taken for an overload, and `TestHopelesslySlowPhoneGetsSOSAndSaysThatItIsBehind`, which was not traced. The first has a cure in the product, `Word.Full`, that was not tried there.
- `phone-surge` 2 and 3 had SOS of 29.5 and 18.3, for 13.8 and 6.2. The random worlds were not run.

## What failed in the model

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
- That delay warns before the price does. The delay that was read then was twice the node's own price.
- That the tree knows how many phones there are. In the town its count swings from 0.4 to 1.7 of the truth within seconds, as branches move.
- That silence could count as a grant in a calm mesh. The prototype did so, and broke promises on `phone-surge` 601.
