# Slow phones

## The problem

On 40,000 real processes, three slow machines of 256 were last for 98% of the late messages. One machine shows the same. Drill 40 phones in a strip of 600 m for 125 s, with 200 messages a second from 15 to 95 s, a fifth of them SOS. Stop three of the phones with `SIGSTOP` whenever they have used their share of a core. The aims, at p99, were an SOS within 3 s at those three, anything within 1 s at the others, and at a share of 0.012 a status within 5 s.

**The aim at 0.012 is met on quiet cores. That at 0.006 is missed by a little in most runs.**

| share | | their SOS | their status | the others | promises |
| --- | --- | --- | --- | --- | --- |
| 0.012 | `d15e774e` | 3.3, 23, 30 s | 7, 38, 71 s | 3, 32, 33 s | one kept, two broken |
| | the design alone | 1.3, 1.4, 2.6 s | 1.9, 2.3, 8.4 s | 0.4, 0.4, 4.0 s | kept; one run refused 33 |
| | with less to do | 1.2, 1.4, 1.5 s | 2.3, 2.4, 2.6 s | 0.4 s | kept |
| 0.006 | `d15e774e` | 84, 88, 91 s | over 100 s | 26 to 37 s | broken, with refusals |
| | the design alone | 3.7, 4.5, 31 s | 90 s or never | 0.4 to 0.7 s | broken at those three, as the rule for a slow radio allows; the worst run refused 819 |
| | with less to do | 2.8, 3.1, 3.5 s | 85 s | 0.4 s | broken only at those three |
| | and no gathered frames, as now | 2.9, 3.1 s | 85 s | 0.4 s | the same |

These ran on a 32-core AMD EPYC VM, beside five to eight other drills. Three runs with less to do are left out. In two the shared disk stalled for 3 to 10 s, so every phone was that late: SOS took 2.8 and 4.7 s at 0.012, and 3.2 and 4.9 s at 0.006. In the third the host took back a fifth of the time, and a message cost 170 µs, not 120: SOS took 12 s at 0.012 and 21 s at 0.006, and Reach broke at both. The disk also stalled in the two worse runs of `d15e774e`. On a quiet host its SOS took 9 to 12 s at 0.012. A share is of a core's time, so a slow or shared core makes the case harder. A profiler at 20 kHz does too: it took SOS at 0.006 from 5 to 22 s.

## What a starved node was doing

It had collapsed. In one run at 0.012 it asked for 18,790 messages and got 2,788, since its timers ran before it had read its radio. Each pull that seemed unserved called for a search, and links that seemed silent were closed and dialled again. The link's window took the stops for a queue and fell to two messages, which held up SOS too. Only a fifth of its time went on messages. Its lateness reached every origin as the mesh's delay, which is the others' 26 s.

## The roofline

| µs a message, at 200 a second | least | `d15e774e`, starved | after the protocol's changes |
| --- | --- | --- | --- |
| signature, in groups of 32 | 13 to 19 | 16% | 32% |
| parse, store and seal | 8 | 8% | 13% |
| two hand-overs a second, at 0.6 ms | 6 | 6% | 11% |
| collector | 2 | 13% | 12%, before it had more room |
| being stopped, and Go's monitor | 0 | 15% | 17% |
| searches, announcements, pulls and the rest | 5 | 42% | 15% |
| in all | 34 to 40 | about 180 for each that it got | about 60 |

The least is a sum of timed parts. The shares are `perf`'s, from a busy machine, and overlap a little. A share of 0.012 allows 60 µs, so there is no margin. A stopped process also wakes seven threads each time that it goes on. At 0.006, SOS and two hand-overs a second take most of the 6 ms, and one seal of the log, about 15 ms, stops everything for over 2 s.

## The design

`internal/mesh/flow/throttled.go` has it. A node is *throttled* if it is often held up, *outrun* if fresh messages alone do that, a *straggler* if most of its neighbours are sound too, and *thrifty* if it is also a leaf. Each step adds measures that would harm the step before.

Each row leaves one measure out, in the simulator, with one seed. The share of 0.011 is at the edge of what the model's phone can take, so status there moves by several seconds with chance.

| left out | 0.011: SOS, status | 0.006: SOS | the others, at 0.006 |
| --- | --- | --- | --- |
| nothing | 1.5, 5.4 s | 3.1 s | 0.4 s |
| all of it | 8.1, 36 s | never | 26 s |
| counting as a slow radio | 2.3, 8.3 | 2.8 | 26 s, and 6,906 refused |
| leeway in the link's window | 1.0, 20 | 2.1 | 0.4 |
| status by the tree alone | 2.0, 7.4 | 2.7 | 0.4 |
| few pulls, and with them the next row | 1.5, 2.7 | 3.9 | 0.4 |
| no pulls during a sync | 1.6, 2.7 | 3.4 | 0.4 |
| gathered frames | 1.5, 4.4 | 2.4 | 0.4 |
| patience with links | 1.4, 2.5 | 3.2 | 0.4 |
| a longer tick | 1.4, 3.4 | 3.1 | 0.4 |

Only the first three measures stand clear of chance here. An earlier commit had SOS at 0.006 in 2.0 s, 4.3 s without few pulls, and 3.4 s with pulls during a sync. Patience was added because real nodes at 0.006 kept losing their links. Three were then timed on real processes at 0.006, two runs each, against SOS in 3.1 and 3.5 s with all of them.

| left out | SOS | verdict |
| --- | --- | --- |
| gathered frames | 2.9, 3.1 s | Removed. A node that stands still gets its frames in batches anyway, and each SOS paid up to 0.3 s. Its neighbours still send it few pulses. That was not timed again at 0.012, where the simulator shows no change. |
| a longer tick | 3.4, 3.6 s | Kept, though within noise. On the slowed host, the run without it was the only one to refuse status, 2,109 times. |
| pushed status counts only as word of it | 3.2, 4.3 s | Kept. It helps only the first seconds. |

The simulator cannot show three more. They were added together, and took real runs of 30 to 36 s at 0.012 from 2.7 and 4.0 s to 1.4 and 2.0 s, and SOS at 0.006 from 5.9 to 3.3 s. They were not timed apart.

- **A sync waits for the application's next request.** In a trace, one sync in four had handed nothing over.
- **The radio gives way to a sync.** On one thread, each of its system calls had waited behind another read.
- **The collector has 8 MB of room,** for about 2. It had run about once a second, for 2 to 3 ms.

## Less to do

In a small valley on full cores, a node's time went a quarter on signatures, an eighth on garbage, and 6% on answering searches. So:

| change | gain |
| --- | --- |
| Finding the key of some rank goes down from the newest in growing steps, and a cut needs one such key, not two | It was 4.7% of a machine, and began with 33 steps through years that had no keys |
| Any node that is short of CPU has 8 MB of garbage, or as much as is live | The collector was 5% of a machine, and 14% of a node with 900 senders |
| A throttled node rests for 150 ms after each 256 records of a seal, and scrubs an eighth as often | One seal had stopped it for over 2 s. The scrub was 2% |
| A leaf that has given up on fresh status stays so until it has fetched nearly all | Each return began with a search of every link |
| Only a throttled leaf waits for its sync before it reads on | A relay would add each sync to the way of all beyond it |

They were timed only together, and the shares are `perf`'s. With the credit of [the dozen machines](dozen-machines.md), 100 phones at 200 messages a second gave these figures. The build had side lanes from 90 phones and kept 24 origins, so that it behaved as a large mesh does, and its disks were in memory. The boats brought 2,800 messages. Each cell has two seeds.

| cores | µs a hand-over, before; after | healing | SOS p99 |
| --- | --- | --- | --- |
| 4 | 137, 139; 114, 113 | 37, 36; 21, 20 s | 1.5, 1.7; 2.5, 1.4 s |
| 3 | 121, 121; 108, 112 | 37, 37; 32, 33 s | 3.0, 2.8; 2.2, 2.2 s |
| 2, which fresh messages alone nearly fill | 116, 117; 112, 105 | 42, 46; 46, 41 s | 10, 9; 15, 8 s |

On two cores each run refused status, and one of the later ones broke a promise.

**A drill with CPU to spare costs what it did, so the aim of 0.7 is missed.** A valley of 120 took 104, 105 and 114 µs, for 108 to 112 at `d15e774e`. In the drill of 40, a fifth is signatures, a fifth is syncs, and a sixth is Go's scheduler and monitor. [Each was tried](cpu.md), and what is left can be bought only with delay or memory. A machine that is really full is near the roofline: the slowed one of the dozen took 68 µs.

## A full processor

A chain of five that was offered 20,000 a second refused nothing, and status took 77 s. I took that for a missing report of room. A trace showed that each node saved 2,700 of its own a second, and read only 2,000 of its neighbours'. Go runs ready goroutines in turn, so the radio had one read for each round of 900 senders.

| | saved a second | status p99 |
| --- | --- | --- |
| a report of room alone, on a busy machine | 3,300: the senders that it refused came back, and kept the radio out | 62 s |
| at most 32 status at once, on one thread, beside seven drills | 8,500, 9,400, 9,600, with none refused | 1 s |
| the same on four threads, which a catch-up's checks had called up | 8,100 to 11,700, by turns open and shut | 9 to 13 s |

With more threads, senders no longer wait for the radio. So a node with a crowd of senders keeps to one.

The report is still needed where the slow node is not the origin. A processor shows its rate only when it is full, so `flow/room.go` reports the recent peak once messages come 1.5 s late. In the simulator, a relay that is the only way is offered 200 a second. Each cell has two or three seeds.

| its share | no report | with it |
| --- | --- | --- |
| 0.009 | status in 28 to 32 s, and refusals after 26 s | 6 to 8 s. Refusals come after a second, and 6 s at the onset |
| 0.006 | never | 7 to 9 s |
| 0.004, of which SOS take two thirds | never | 31 to 95 s, for what was saved in the first seconds |

- **A rate that grew while it was unused** reached three times the truth, and broke Reach. It now grows only while most of it is in use.
- **The present rate, in place of the peak,** fell with each refusal that it caused.
- **Word of the mesh's delay** made the report no sooner, and would have let one late phone among 40,000 start it at every starved one.

## A weak node

`flow/weak.go` has one toll for a low battery, a slow disk and a node that keeps being frozen. In a row of nine, the busiest relay was a leaf within 6 s of its battery going low, in six draws of six. No battery's life was measured. Relaying never waits for a sync, so a slow disk's toll can gain only for what is served from that disk, and I measured no gain.

Neighbours keep no memory of a link's stalls. With 7 of 40 phones frozen for 3 s in every 4, the others' p99 was 0.8 and 1.6 s, for 0.4, and shorter or longer freezes cost 0.2 s at most. A frozen node cannot be chosen as a parent, and one that can be chosen can also say that it is weak. So its own word is enough, and it needs no record for each neighbour.

## The simulator's processor

`internal/lab/sim/processor.go` has the costs, which are from these profiles and [the earlier ones](cpu.md). With them and none of the above, the same scenario fails as real processes do:

| share | simulated SOS, status, others | real, at `d15e774e` |
| --- | --- | --- |
| 0.016 | 0.5, 0.5, 0.4 s | 2.4, 3.9, 0.4 s |
| 0.012 | 5.4, 37, 26 s; 143 refused | 9 to 24, 34 to 65, 19 to 26 s; up to 448 refused |
| 0.006 | never, never, 26 s; 1,060 refused | 79 to 95 s, 104 s or never, 26 s; up to 2,466 refused |

Its phone keeps up on about 48 µs a message, and a real one on 60. Three worlds without the column gave the same records before and after, byte for byte: Wi-Fi with churn, phones' Bluetooth, and stalls with churn.

## Where many are slow

The first design made every throttled node thrifty. It passed the case above, and was far worse than no design where all phones are slow. A relay that pulls adds half a second, and tolls chase a wave of backlog through the tree. The figures are simulated seconds, in valleys with boats that return. Each is one seed unless it gives three.

| world | no design | all thrifty | a toll for backlog too | chosen |
| --- | --- | --- | --- | --- |
| 100 phones at 0.02: p50, p99, SOS | 3.6, never, 7.9; later 4.2, 66, 8.4 | 16, never, 5.4 | 1.3, 21, 4.0 | 1.2, 13, 4.2 |
| a tenth of them at 0.012 | 36, never, 30; later 18, never, 20 | 11, 37, 3.8 | 10, 46, 4.3 | 10, 30, 3.8 |
| 300 phones along 7 km at 0.035: p99 | 4.7, 4.8, 10.1 | | 34, and 13 with no thrift | 5.7, 5.9, 9.1 |
| their healing | 41, 45, 47 | | 53, and 37 | 46, 46, 47 |

The figures marked later are on the same draws as the chosen design's. In the first world healing took 41 s for 33, and the second still breaks Reach. A long valley of equally slow phones gains nothing, and may lose a second. After those three seeds, a node that is busy only with backlog got its usual spacing of syncs back.

## What failed, and wrong guesses

- **One bound for each link and lane** let four links ask for four times as much. One bound for all let paced backlog block fresh messages. Counting announced messages against those that a search had found starved the latter for 30 s after a change of parent.
- **A fixed number of missing messages as the sign of a hopeless node** broke Reach for one that was 13 s behind and steady. It is now what the node takes in 30 s.
- **A pause and a stall together** throttled a sound phone, and took a valley's p99 from 1.5 to 4.4 s. A pause of over a second no longer counts.
- **That the cure was a cheaper signature.** It was a sixth of the time. Merged checks were not needed to end the collapse, and would gain little in groups of 32.
- **Healing without the starved node's fixed credit.** In the long valley it took 39, 40 and 46 s for 46, and p99 rose to 9 to 11 s. The model has no wait for a shared core, so that took [a dozen machines](dozen-machines.md).
- **Few pulls for every throttled node.** The bound follows the rate, so any round of over 0.7 s shrinks it, down to four messages. A slow disk or a ferry does that with CPU to spare. The least is now 128, unless fresh messages are holding the node up. That was found by reading, and no failure was traced to it.

## What is next

1. **SOS at 0.006.** Most of the time the slowest take under 2 s, since each stop is a third of a second. The tail is the first 8 s, and a few later moments that I did not trace. A third of that CPU is signatures, and a tenth is being stopped. The station's watchers of history take 2%.
2. **A relay that SOS nearly fill** learns its rate too late for a surge's first status. It could remember the rate, or work it out from its own CPU time.
3. **A change of parent costs a thrifty leaf 3 to 8 s of status,** since its other links have told it nothing, and it has to search.
4. **A machine whose every node is slow** [broke Reach at full size](full-size-throttled.md). It checked signatures as fast as the median one, but a third of its time was the kernel's. Each node had 32 ms a second, and took only 95 to 165 messages with it, even after the traffic had ended. So it paid for wake-ups, and never came down to 68 µs as the slowed one of the dozen did. Two causes are likely, and neither was traced. Its pulls may have shrunk to four a round. And its nodes report room though they are under the least rate and need not be the only way, which would explain the refusals. Both have [since been changed](busy-machines.md).
5. **Contention makes the drill of 40 fail at 0.012.** In seven runs on a machine at a load of 70 to 190, the others' p99 was 3 to 17 s, and five runs refused 259 to 1,244. In the two that I looked at, that was the wait to be saved, while each node waited for a core a third of the time. The same report of room is the likely cause.
6. **Healing behind a full machine** takes 45 s, since all backlog must cross it at the least credit.
