# Less to do on a busy machine

## The question

At full size a hand-over cost 116 µs on the median machine and 255 on the worst, where a saturated relay needs 50.
What does a node pay for among 155 on 8 cores, and why does it not get cheaper when its machine is full?

One host cannot say: it has no mesh that is deep and has side lanes, its one disk stalls, and its own host takes back a third of the time.
So the trials are `scenario new --phones 1850 --length 7 --seed 6311` on 12 machines of 8 cores, all one fleet. One or two may use only some of
their cores, and get as many phones all the same. **Each row is one run, and two runs of one build differ by a tenth or more.**

## What a node paid for

These are `perf`'s shares of the busy time at the peak, before any change, with the system calls of the whole machine for each hand-over.

| | the median machine | one on 2 cores |
| --- | --- | --- |
| signatures; those checked alone | 27%; 7% | 27%; 1% |
| Go's scheduler and poller | 8% | 3% |
| Go's monitor thread | 1% | **10%** |
| searches and announcements | 6% | **12%** |
| the kernel's first touch of new pages | 4% | 6% |
| syncs | 5% | 6% |
| wake-ups of a node, a second | about 130 | |
| context switches, a second for each node | 550 | 180 |

So a full machine gets dearer in two ways. Its links seem to fail, and each new one is searched. And after each sync Go's monitor polls
some sixty times for as long as the node waits for a core.

## The design

1. **Gathering.** A node that few others wait for reads its radio only now and then, and its timers wait for those reads. A leaf leaves 100 ms, and a node
   that is *h* hops above its farthest leaf 100/(1+*h*), so a whole branch adds about 150 ms and a long path nothing. It ticks every 300 ms.
2. **Credit for backlog** goes by the square of the wait for a core, follows a rise in that three times sooner, and has a ceiling from the start of a wave.
3. **SOS out of turn.** A throttled relay reads all that has come, takes the SOS, and works through the rest in slices, which give way to its application. SOS pass its links' windows.
4. **Room** is reported under the least rate only by the only way, and not while backlog is the cause. The least rate counts fresh messages alone, over 6 s.

## The runs

Times are at p99, to the last phone. The CPU is the whole run's, with the drill's own, beside `d15e774e`'s 154 µs. "Peak" is the median machine from 60 to 90 s.

| slow machine | build | CPU | peak: µs; wait for a core | SOS | healing | refused | promises |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 3 cores | `d15e774e` | 1 | | 29.9 | 40 | 0 | broken |
| 3 | before | 0.94 | 98; 29% | 9.4 | 41 | 348 | kept |
| 3 | gathering, taken for full air (below) | 0.69 | 71; 6% | 5.8 | 36 | 14 | kept |
| 4 | the same, by slack | 0.70 | 71; 5% | 3.1 | 35 | 16 | kept |
| 4 | gathering, with timers as before. A host took back 23% | 0.84 | 80; 17% | 8.7 | 40 | 20 | kept |
| 4 | that, and credit by the square | 0.76 | 73; 13% | 5.0 | 27 | 0 | kept |
| 4 | timers wait, with the longer tick and the old credit | 0.75 | 70; 10% | 4.9 | 26 | 0 | kept |
| 3 | and credit by the square. A host took back 25% | 0.82 | 82; 9% | 12.5 | 38 | 534 | kept |
| 3 | and the rest of 2 | 0.77 | 72; 9% | 16.8 | 28 | 152 | Reach, 4 times |
| 3 | and SOS out of turn, and all of 4 | 0.80 | 76; 10% | **6.2** | 35 | 0 | kept |
| 3 | **all of it** | 0.79 | 73; 11% | **6.3**, and status 16 | 27 | 0 | kept |
| 3 and 4, and a loss of power; seed 6312 | all but giving way | 0.92 | 87; 9% | 16.0 | 54 | 0 | Reach, 221 times |
| 2 | before | 1.06 | 105; 22% | 22.4 | 35 | 2,330 | broken |
| 2 | SOS out of turn | 0.82 | 80; 12% | 29.5 | 28 | 0 | broken |
| 2 | and past the window, twice | 0.82 | 79; 12% | 30.7, 25.1 | 34 | 15, 0 | broken |
| 2 | and slices give way to hand-overs | 0.82 | 74; 11% | 21.1 | 33 | 14 | broken |
| 2 and 3 | before | 0.97 | 95; 19% | 47.7 | 58 | 2,291 | broken, and 15 SOS waited |
| 2 and 3 | slices give way to hand-overs | 0.81 | 79; 12% | 34.2 | never | 102 | broken, and 16 |
| 2 and 3 | all of it | 0.90 | 82; 12% | never | never | 101 | broken, and 8 |

**The aim of 0.7 is missed: it is 0.75 to 0.8.** A machine that is twice as slow as the others now keeps up. One that is 2.7 times as slow is at the edge, since fresh messages alone
take 80 to 90% of it. One that is four times as slow cannot check the status, and **its SOS are still 20 s late or more.**

[At full size](full-size-gathering.md), the median machine went from 116 to 96 µs, and Reach still broke.

## On one machine

[The drill of 40](slow-phones.md) and the chain of five ran side by side, three times, on a quiet machine of 32 cores. Each had cores of its own, and all shared one disk, which the chain keeps busy.
The first round was the worst for both builds. The aims are SOS in 3 s, and at 0.012 status in 5 s.

| seconds at p99, at the starved phones | `2ccdd09f`, before | `b6749eb7` |
| --- | --- | --- |
| share 0.012: SOS | 1.8, 1.3, 1.6 | 1.7, 2.0; 1.6, 1.7; 1.3, 1.4 |
| status | **7.9**, 2.9, 2.7 | **7.7, 7.2**; 3.0, 2.5; 2.3, 2.8 |
| share 0.006: SOS | **5.8**, 2.3, 2.6 | **24.6, 5.1; 3.6**, 2.9; 2.8, **3.3** |

**So a lone starved phone gains nothing, and at 0.006 it may have lost half a second.** I did not trace that. It gathers too, which adds up to 100 ms to each round, so the first thing to try is a thrifty leaf that does not.
The others' p99 was 0.4 s or less in all 12 later runs, and nothing was refused. With the old build it was once 3.1 s, and on busy cores that refused 167 where the new one beside it refused none.

The chain saved 11,400, 11,200 and 10,900 a second of the 20,000 offered, and refused none. On cores that others were using it saved 5,000, before one more change: each status over a Unix socket had read the folder of trusted keys, which was 7% of a node.

## Wrong guesses

- **The first gain was an accident.** Nodes took the time for which frames had lain in the radio for a wait for air. The whole mesh went over to [waves](backbone.md), gave up its side lanes,
  and stopped gathering. That was the cheapest and quickest run of all, with 1.32 bytes sent for each delivered, against 1.6. But it put a price on the air, so status waited 4 s and some was refused.
  I saw it only in a profile, two runs later. Waves for a mesh that is short of CPU, with no price, are the best lead that is left. They have not been tried at 275 hops.
- **Reading less often is not enough.** While each timer still woke the node, and any paced backlog cut the wait to 8 ms, reads fell by only an eighth.
- **That SOS were late in the links of a machine on 2 cores.** They passed the window and gained nothing. A trace showed that nearly all came within 4 to 8 s, and that two relays, which were last for
  nine in ten, handed them over 20 s later. The inbox keeps the order of arrival, and takes 256 a sync.
- **Quicker healing elsewhere is harder on the slow machine,** which is then offered all the backlog at once.

## What stands in the way

- **Signatures are 35% of a machine that is at the edge,** all in groups of about 32.
- **Off the peak a hand-over costs 200 µs,** since few nodes of this valley have the slack to gather, and each syncs up to ten times a second.
- **Go's monitor.** No setting quiets it, and a timer's slack does nothing where other timers fire all the time. Only syncs that the runtime does not see would.
- **Searches on a full machine** are still 7 to 10%.
- **An SOS cannot pass status in the inbox.**
- In one profile of five, the nodes of the slowest machine set their timers 340 times a second. Two runs with a trace did not show it again. A timer now leaves 20 µs, so that sockets are read meanwhile.
- A node that gathers sees only that part of a wait for air which is longer than its own. No real process has run on shared air.
