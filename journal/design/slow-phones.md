# Slow phones

## The problem

On 40,000 real processes, three slow machines of 256 were last for 98% of the late messages. One machine shows the same. Drill 40 phones in a strip of 600 m for 125 s, with 200 messages a second from 15 to 95 s, a fifth of them SOS. Stop three of the phones with `SIGSTOP` whenever they have used their share of a core. The aims, at p99, were an SOS within 3 s at those three, anything within 1 s at the others, and at a share of 0.012 a status within 5 s.

**The aim at 0.012 is met only on a quick machine, and the one at 0.006 is missed.**

| share | | their SOS | their status | the others | promises |
| --- | --- | --- | --- | --- | --- |
| 0.012 | `d15e774e`, on a quiet host | 8.6, 12.2 s | 34, 38 s | 19, 19 s | one kept, one broken |
| | now, on a host that took back 3 to 5% | 2.3, 2.3, 3.3, 4.7 s | 7.9, 8.0, 9.6, 11.0 s | 0.4 to 0.5 s | kept |
| 0.01 | `d15e774e` | 51 s | 93 s | 4.4 s | broken |
| | now | 2.9, 5.0 s | 16, 21 s | 0.4, 0.5 s | kept |
| 0.006 | `d15e774e` | 79, 93 s | 103 s, never | 25, 25 s | broken, with refusals |
| | now | 6.2, 6.4, 6.6, 9.6 s | never | 0.4 to 0.5 s | broken at those three, as the rule for a slow radio allows |

Old and new ran in turn, three times, with five drills at once on a 32-core AMD EPYC VM. In the rounds that are left out above, its host took back 15 to 30% of the time, and a message cost the unthrottled phones 160 to 280 µs, not 120. There the old had SOS in 30 to 104 s. The new had them in 11 to 15 s at 0.012 and 0.01, and 52 to 59 s at 0.006, and there too the others waited up to 26 s and status was refused. Two small changes came after those runs: one hold-up renews the state, and a pause does not count. The final commit then ran on three cores of another, busy machine. At 0.012 one run met the aims, with 1.4, 2.2 and 0.4 s, and one missed them, with 2.4, 5.2 and 1.9 s. At 0.006 it gave 3.3, 80 and 0.4 s.

A saturated chain of five, offered 20,000 a second for 30 s, is as late as it was: status p99 of 83 to 91 s, for 95 to 110.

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

Only the first three measures stand clear of chance here. An earlier commit had SOS at 0.006 in 2.0 s, 4.3 s without few pulls, and 3.4 s with pulls during a sync. Patience was added because real nodes at 0.006 kept losing their links. Gathered frames and the longer tick have shown no gain by themselves, and should be timed on real processes or removed.

The simulator cannot show three more. They were added together, and took real runs of 30 to 36 s at 0.012 from 2.7 and 4.0 s to 1.4 and 2.0 s, and SOS at 0.006 from 5.9 to 3.3 s. They were not timed apart.

- **A sync waits for the application's next request.** In a trace, one sync in four had handed nothing over.
- **The radio gives way to a sync.** On one thread, each of its system calls had waited behind another read.
- **The collector has 8 MB of room,** for about 2. It had run about once a second, for 2 to 3 ms.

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
- **Healing without the starved node's fixed credit.** In the long valley it took 39, 40 and 46 s for 46, and p99 rose to 9 to 11 s. The credit stays. The model has no wait for a shared core, so it cannot show why real machines stood a quarter idle, and that needs a drill on many.

## What is next

1. **Margin at 0.012, and SOS at 0.006.** Put off seals, the scrub and the answers to searches while an SOS waits, or cut them into pieces of a millisecond. The signature library makes much of the garbage. At the onset, about 200 pushed status are in the radio before any neighbour hears.
2. **Admission.** A throttled relay that is the only way reports its delay as before, and a chain of saturated relays is not seen at all. Neither reports its room. Both now do.
3. **A change of parent costs a thrifty leaf 3 to 8 s of status,** since its other links have told it nothing, and it has to search.
4. **Healing,** on a dozen machines. No drill on more than one machine has run this design.
5. **Not built:** a toll for a low battery or a slow disk, and the drill's own table of where the time goes. A battery's toll must be relative to the neighbours', since after two days most are low. A neighbour keeps no memory of a link's stalls, and goes round it only while it is silent.
