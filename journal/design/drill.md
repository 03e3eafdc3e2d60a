# Real processes on a simulated radio, on many machines

The simulator's figures count only if real processes agree. Tidewater on 2,000 cores leaves 250 µs a
hand-over for node, radio and application together, and a lost machine must be a fault like any other.
Cloud figures are from 8-core AMD EPYC VMs with 32 GB, whose traffic goes through tunnels on the same
cores. "Shared" figures are from a 32-core VM that was busy with other work.

## One loop for the radio

| option | outcome |
| --- | --- |
| A goroutine for each node's socket | Not built. Each frame would cost a wake-up, a read that says EAGAIN, and a lock or a hand-off. |
| One loop, `poll` on every socket each 0.5 ms | Built first. `poll` was 30% of the loop with only 80 nodes (shared), and grows with the quiet sockets. It remains for macOS. |
| The same with `epoll` | Chosen. At 160 nodes the whole loop is 8% of the busy CPU, and radio and applications together cost 33 to 39 µs a hand-over. |

Connections to other machines are taken out of Go's poller and served by the same loop, written every
2 ms. That wait and the network's are spent inside the hop's 10 ms of latency, so they add nothing.

I thought of dating a node's calls from the previous tick, which would cancel the tick's half millisecond
on average. It would also let a frame beat the model, and hide lateness, so the radio is 4% slow instead.

## Packing nodes

A profile of packed nodes showed the signature at 40%, and, to my surprise, Go's monitor thread at 19%:
it naps for 20 µs at a time whenever a node is busy. Two inherited scheduler settings were tried, each on
four VMs with 160 nodes at 200 messages a second for 20 s:

| setting | node CPU a hand-over, µs | radio late at p99, ms | save p99, ms |
| --- | --- | --- | --- |
| neither | 180 to 194 | 3.8 to 15.5 | 87 to 214 |
| `SCHED_BATCH` | 163 to 178 | 1.2 to 4.0 | 23 to 98 |
| timer slack of 1 ms | 148 to 162 | 1.2 to 2.0 | 17 to 31 |
| both (chosen) | 143 to 155 | 1.0 to 1.2 | 14 to 21 |

Nodes also run at `nice` 10. That keeps the radio on time, and so makes its lateness a poor sign of
overload: the nodes starve first. The verdict therefore looks at the machine's CPU as well.

`curve25519-voi` checked a signature in 37 µs against the standard library's 53 (shared). With it, `town`
on 25 machines went from 161 to 132 µs a hand-over in the nodes, though a few other commits were in that too.

## The record must survive the machine

An application must not show a receipt that a loss of power could make it forget, or the node would be
blamed for a repeat. Snapshots of the whole recorder were on offer, but cannot be synced for every batch. So
each machine has one append-only journal that is at once its applications' disk and its share of the record.
Messages are numbered on first sight, which makes a hand-over two bytes. Machine 0 is sent the journals as
they grow, not at the end, so a machine that never returns still leaves its record, short of about a second.

Nothing announces a freeze or a loss of power. Both are read afterwards from gaps in the journal's clock.

`faults.csv` has no word for a partition. Calling every phone on the smaller side `radio_off` would be
simple, and would excuse them all. Only the phones in range of the other side are marked, and cuts under 3 s not at all.

Two of my own mistakes were caught by the judge or a rehearsal, and not by my tests:

- A lost machine's crash was dated at its last journal entry. When that entry was a hand-over, to a phone
  that had started less than 2 s before, the record showed a hand-over to a phone that was down. The crash is
  now 1 ms later, and applications stop at a fault's scheduled time, without waiting for the signal.
- Finding a machine's neighbours phone by phone took 51 s at 40,000 phones, because the scenario indexes
  moving phones for one moment at a time. Second by second it takes about 1 s.

## What limits a run is catch-up, not the steady rate

I expected the steady 200 messages a second to be the limit, and it fits: 160 nodes on 8 cores use about 75%.
But six in ten of `town`'s messages come from boats, which all return at 60 s with 30 s of traffic. That backlog
arrives at the radio's speed, over 1,000 messages a second at each phone, whatever the scenario's rate. The
rate only sets how long the burst lasts. A phone has a core for that; a twentieth of a core does not, and
fresh messages then wait behind backlog in the node's socket, where no scheduler can reorder them.
During the burst the signature is 45% of all CPU, and the radio and the applications 9%.

| `town`, seed 1, as commits came | nodes a machine | spread p99 at watched phones | simulator | refused |
| --- | --- | --- | --- | --- |
| 50 a second | 160 | 2.4 s | 0.73 s | 0 |
| 100 a second | 160 | 5.1 s | 1.8 s | 0 |
| 200 a second | 160 | 13.3 s | 2.0 s | 2,239 |
| 200 a second, faster signatures | 160 | 10.2 s | | 1,542 |
| 200 a second, faster signatures | 70 | 3.7 s | 2.1 s | 0 |

I suspected the inbox, which is first in, first out. Sampled during such a burst, it was at most 300
messages, about 0.3 s, behind the store. Making the radio push back on a slow node would let senders put fresh
messages first, but the model has no such thing, so it was left alone.

## Making room for the burst

The first plan for Tidewater came to nothing, because requests for 256, 100 and 41 machines all failed. Before
trying again I wanted the burst to fit. Town is too shallow to show what a delay at each hop does, so the test was a
ladder of 144 phones and 72 hops on one 8-core VM, with 200 messages a second and 12 boats that bring 3,600 more. It was
built to pace backlog from a depth of 20, so as to behave like Tidewater's trunk. The simulator takes 0.80 s at p50
and 1.11 s at p99 during that burst. Each range is four VMs:

| | p50 in the burst | p99 | backlog takes | node CPU a hand-over |
| --- | --- | --- | --- | --- |
| before (`b47c499`) | 1.08 to 2.41 s | 1.69 to 3.37 s | 11 to 17 s | 88 to 126 µs |
| two pipes, and signatures in batches | 0.96 to 1.63 s | 1.46 to 2.49 s | 10 to 14 s | 79 to 102 µs |
| and putting off work when short of CPU (`a1db2d3`) | 0.92 to 1.05 s | 1.28 to 1.51 s | 11 to 16 s | 77 to 103 µs |

**Two pipes.** The profile had `unix_write_space` waking somebody whenever the radio read a node's socket. Go's poller
asks about writing as well as reading, so every relay was woken again to hear that it had room. The pipe that a node
writes to is now outside the poller. I did not measure this apart from the batches.

**Batches.** I expected half the cost, and got two thirds: 50 µs a message alone, 47 in twos, 41 in fours, 36 in eights,
and 32 at both 32 and 128 (shared; `go test ./internal/message -bench Batch`). Each signature still needs two points
decompressed, and the library makes 4 KB of garbage for it. So a batch is 3 to 32. The node never waits to fill one: it
looks ahead only in what the radio has already delivered, and then takes each message in its turn as before. That keeps
the order on a link, blames the right link for a forgery, and leaves the simulator's code as it was. Halving a failed
batch to find the forgery was not built. Going one at a time wastes one equation at most, and the forger loses its link.

**Fresh frames first, out of what has been read,** was not built. With batches the profile was flat, and a node's turn on
the CPU was by my estimate a fraction of a millisecond, against the 6 ms and more that each hop had gained. I took the wait to be for the
core, where no order inside a node helps. Only less backlog a second would.

**Short of CPU.** The node needs a sign of that wait, and the lateness of its own 100 ms tick is one: it costs nothing,
needs no system call, and is always zero in the simulator, whose records for `village` and `blackout` stayed the same to
the byte. A late node takes backlog's share of the radio down toward the least that pacing already used, and stretches its
syncs, which with the hand-over were about a fifth of the CPU. Slowing in proportion to lateness (twice at 3 ms, four times
at 6 ms) gave a p99 of 1.73 to 1.82 s on the ladder (shared, three runs). Reaching four times at 3 ms gave 1.38 and 1.45 s, and was
kept. The price is healing time. It is also only half of what one slow phone among fast ones would want: the node slows
what it sends, and cannot ask its neighbours to. That would take a new record on the wire, and was left.

## Tidewater

Machines were scarce again. A first request for 4 failed, and so did those for 230 and 205 more. Smaller requests, over
50 minutes, gave 4, 20, 51, 141 and at last 237, so I ran what fitted at each size.

- On 20 machines all 40,000 processes fitted in memory, at about 5 MB each, and kept every promise at 3 messages a second. But the
  p99 was 25 s, with radios up to 283 ms late. I blamed the radio's one thread, and gave each machine four drills. That made it
  26.8 s, so the thread was not the limit. 250 nodes a core is too many: idle, they take a quarter of the machine, and at that rate a hand-over costs
  1 ms, since nothing is shared between messages.
- On 51 machines, 5 a second was the most that stayed within 1.5 times the simulator, and even 3 did not keep up everywhere.
- On 237 the full rate gave 7.85 s against 5.29 s. From the ladder I had expected about 6.5 s. The ladder had no tunnels, 156
  nodes and not 169, and no slowest of 237 machines on its path. I did not run it again for a better figure.

The p99 over all phones, 15.8 s, is nearly all one machine whose radio was 99 ms late. Why that one is not known; others were
as busy. Equal shares are the plain weakness, when the fastest machine does a hand-over in half the time of the slowest.

One surprise was `valley` on 20 machines: 2,400 phones were no quicker than 3,120, at 1.4 s. My guess is that a shallow mesh does not
pace backlog until the CPU is already short, so the burst's first second fills the machines at either packing. It was not traced.

A test on a busy machine also showed an honest machine quitting at the start. It had asked a wrongly started neighbour
for the time, and taken the disagreement as its own fault. Now only machine 0 can turn a machine away.

## Shares by speed, and many machines

Each machine now checks signatures on all its cores for 2 s, and takes phones in proportion. Machine 0 decides the shares once, and
any machine that knows them answers for them, as for the start time. So one that comes back with an empty disk gets its old phones. I
thought of sharing by an earlier run's real cost, which would also see that the ends of a valley cost more. But a first run needs an
answer too, and `--speed` lets a second use one. The trial is noisy on shared hosts: two VMs measured 150,000 and 185,000, and then cost
the same a hand-over, so the second was overloaded.

Three things depended on there being few machines. Machine 0 took a full share while it gathered every journal. A waiting machine
asked a new stranger for the time twice a second, and kept each connection. And the start waited 25 ms for every machine.

## Less backlog did not mean less CPU

With 175 nodes on one 8-core VM, made to pace backlog as a deep mesh does, fresh messages took 0.47 s before the boats returned. The
simulator says the same during the burst. Letting a node short of CPU slow its backlog eight times in place of four left the
machine 90% busy. A trace showed why: some 250 wake-ups a second, for frames of 400 to 1,800 bytes. Pacing sends whatever waits as soon
as the credit allows, so a lower credit makes frames smaller and no fewer. A node short of CPU now leaves each link's frames of backlog as far
apart as a full one would be, up to 80 ms.

| two runs each, on VMs of uneven speed | median time in the burst's worst 5 s |
| --- | --- |
| before | 0.90 and 2.04 s |
| full frames, and the full slowing at 2.25 ms late in place of 3 (chosen) | 0.75 and 0.88 s |
| the same, from 1 ms late in place of 1.5 | 0.85 and 1.25 s |

The machine is still 88% busy, since the rule lets through what fits. I kept 1.5 ms, because a phone whose timers are merely coarse
would hold up a whole lane. My first version set the spacing after a frame's first message and charged the rest on top, which
halved the credit. It measured better for it, at 0.67 to 0.75 s, and a test of the frame count caught it.

## Tidewater again, and worse

I expected to beat the first run, since a delivery now cost 0.6 as much in a drill of 240. Both runs at the full rate broke the
deadline instead, at `d4cd100` on 224 machines, for 559,561 and 22,861 pairs of a phone and a message. I did not find a fix, and this is as far as the cause is known.

- **The saving did not carry over.** A hand-over cost the nodes 163 µs, against 108 µs before. Batching covers fresh messages in the
  main lane. A third of Tidewater's deliveries are backlog, which used to come in bulk at the radio's speed, and now trickles over
  paced side lanes in small frames. A mesh of 240 has no side lanes, so the table never saw that. My rehearsal of 175 nodes with the lanes
  forced on did show 135 µs and a machine 88% busy. I read that as slow, and should have read it as no room for a slower machine.
- **The machines had less to give.** There were 223 with phones, not 237, and their hosts took back 0 to 40% of their busy time. One that
  lost a third was 79% busy at 40 messages a second. A 2 s trial cannot see that coming.
- **Shares by the last run's load did not help.** They ranged from 44 to 364 phones, and as many machines fell behind.
- **One full machine holds up all beyond it.** In the first run, every example of a miss that the judge gave was within 110 m along the
  valley, which is about one machine's phones. In the second, fresh messages took 10 s to the median phone. My guess is that a link's window
  shrinks when its round trip grows by 100 ms, as it does on a starved machine, until the trunk carries less than the traffic. It was not traced.
- **Slowing the backlog may be the wrong cure now.** It took healing to 48 and 60 s, and the machines were as full for longer.

At half the rate every promise was kept. What I would try next is to send backlog in rare, large runs when the CPU is short, since
it costs 45 µs a message in bulk, and to rehearse with one machine held to half its speed.

## Relays first

With the slowing of backlog deleted, a full machine delayed fresh messages at every hop. A phone never waits for another's work, so the drill
should not make a relay wait for a leaf. So I had it give the quarter of its nodes that send most frames a better `nice`. The trial is a strip of 178
nodes on an 8-core VM, with lanes and credits forced on, while 3,600 old messages pass. The simulator takes 13 ms.

| | a fresh message's median time for each 100 m | its p99 to any phone | backlog takes |
| --- | --- | --- | --- |
| all alike, three runs | 28, 30 and 50 ms | 1.5 to 2.2 s | 10.5 to 14.8 s |
| relays at `nice` 1, the rest at 15, three runs | 21, 21 and 24 ms | 1.5 to 2.2 s | 11.4 to 15.8 s |
| and relays preempt the others, one run | 30 ms | 2.2 s | 14.8 s |

Preemption made half as many context switches again. The gain was in the slope alone, which is what adds up over 30 km, so I took it, in "Give a packed
drill's CPU first to the nodes that relay most". Every run on many machines in the next section had it.

**That was a mistake.** The strip fills its machine for only 5 s. Afterwards I tried a `valley` of 340 phones on one VM, one run each, in turn:

| | spread p99 | save p99 | sends refused or stalled | of which SOS that took over 5 s |
| --- | --- | --- | --- | --- |
| relays first | 21.6 s | 8.3 s | 263 | 22 |
| all alike (chosen) | 11.4 s | 1.9 s | 0 | 0 |

Where the relays can use the whole machine, the rest get next to nothing, and spread time is set by the last phone. It was taken out. How much of
Tidewater's lateness it caused is not known.

## A starved node is not a slow radio

Tidewater then broke the deadline for 136 and 115 pairs ([the figures](#the-figures-at-8760dc1)). My rehearsal had promised more: backlog at 50 µs, over in
12 s. On the fleet each message more cost about 95 µs, and the machines were full for 20 s.

Asking 4,919 nodes for their status in the second run showed what the rehearsal, on one machine and too short, had not. At 25 s, 4 put their radio too
low. At 75 s, 811 did, at a median of about 5 Mbit/s. Fresh messages had waited while the radio was not busy, so the gauge measured again, and its 5 ms trains timed the wait for
the CPU. Those nodes had pulled a median of 2,691 messages, against 434, and one in six of them lacked over 500, against one in 56.

I expected that to be the whole cause. The trials are `town` on 18 machines, 28 nodes a core, two at a time on separate machines, one run a row:

| | put their radio too low | late pairs | spread p50; p99 | heal p99 | status refused | SOS saved after over 5 s | node µs a hand-over |
| --- | --- | --- | --- | --- | --- | --- | --- |
| before | 2,030 | 198 | 10.3; 36.2 s | 42.9 s | 202 | 0 | 146 |
| before, on the other machines | 2,137 | 673 | 13.9; 39.9 s | 42.3 s | 90 | 0 | 145 |
| no trains while starved | 5 | 1,297 | 17.9; 38.3 s | 43.9 s | 0 | 5 | 133 |
| **and the least credit for backlog while starved** | 10 | 0 | 13.3; 26.7 s | 40.4 s | 0 | 1 | 132 |

- **The true rate alone was worse.** My reading is that the false ones had held back status and backlog by accident. A frame that waits for the CPU is in no queue
  that the node can see or reorder, so only less backlog lets the fresh messages through.
- **So a throttle is back,** where links have credits. Unlike the deleted one it leaves a small mesh alone, and gives way to the backlog's deadline. Healing was no slower for it.
- **Trains wait for a minute at most,** or a phone whose timers are always coarse would never learn that its radio is slow. Such a phone does keep the least credit.
- **The slow SOS were probably the drill's doing,** by the trial above. The table has not been run again with all nodes alike.
- The last row is one run, and nothing larger has been run. The simulator's timers are late only where phones stall or pause: its records of `village` and of a cut of `mixed-town` are the same to the byte.

## The figures at `8760dc1`

These ran at `8760dc1`, on 8-core AMD EPYC VMs that differed in speed by a factor of 2, and whose network used the same cores.
[Later runs](large-run.md) kept the deadline.

**At the full rate, 40,000 real processes on 226 machines broke the 30 s deadline, in both runs.** About 22 nodes shared each core.

| | the simulator | first run | second run |
| --- | --- | --- | --- |
| phone and message pairs past the deadline | 0 | **136** of 475 million | **115** of 476 million |
| spread p50; p99 | 3.7; 5.4 s | 13.0; 31.4 s | 13.8; 31.6 s |
| SOS spread p99 | 5.5 s | 19.5 s | 19.5 s |
| heal p99 | 11.6 s | 37.0 s | 38.7 s |
| status refused | | 25 | 7 |
| machines that did not keep up | | 96 | 73 |

Nothing was handed over twice or altered, and no SOS was refused. Spread p99 was 5.3 s until the boats returned, and then the machines were full for 20 s.
Nodes [took the wait for the CPU for a slow radio](drill.md#a-starved-node-is-not-a-slow-radio), and that drill
[favoured relays](drill.md#relays-first). Both have been mended.

### Machine faults

Each of these met a loss of power that dropped unsynced writes, a partition of 16 to 18 s and a pause of 8 or 9 s, at its peak.
All kept every promise, by the drill's judge and by a separately written one.

| scenario | processes | machines | spread p99 | at |
| --- | --- | --- | --- | --- |
| `town` | 4,000 | 36 | 6.6 s | `8760dc1` |
| `surge` | 449 | 4 | 29 s, and 1.2 s for SOS | `8760dc1` |
| two valleys at 100 a second | 96 | 6 network namespaces, each with a file system | | `0dec8b0` |

`town` has also kept every promise over 1,000 entries in `--hosts`, on 125 machines. No drill has run on 1,000 separate machines.
