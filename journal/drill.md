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

## Tidewater was not run

The plan from that table was 40,000 processes on 252 machines, at 50 messages a second and then at 200. The
machines could not be had: requests for 256, then 100, then 41 all failed. The largest run is `town`, on 57. All that has
been tried at Tidewater's size is one machine's share of 156 phones, alone, with the judging of that run.
