# A slow machine that spans the valley

## The question

[At full size](full-size-gathering.md) one machine with half of its cores lay across the valley, and passed 135 messages a second of the 200 that were due.
What does such a machine spend its time on, and can it be made to keep up, with nothing refused?

One host cannot say, for the reasons in [the last trials](busy-machines.md). So these are on two fleets of 7 machines of 8 cores, each with 155 phones. One machine of each may use only some of its cores.

The scenario is `scenario new --phones 1085 --length 6 --seed 6401`. The trial builds take a mesh of that size for a large and deep one. From the sixth row of the table on, but for "before", the residents' sends are dealt out among all of them,
so that half of the origins are strangers to a node's cache of keys, as at full size. Machine 3 is a town where most boats come in, and machine 4 has more of the trunk.
**Each row is one run, and hosts took back up to 41% of some other machine in the same fleet.**

## The answer

A machine that is 2.7 times as slow now keeps every promise, and has next to nothing refused. [At full size](slow-relays-at-full-size.md) every promise held. **One that is four times as slow still breaks Reach, and healing misses 40 s on both.**

Before, that machine's time went a quarter on signatures, an eighth on searches, 9% on syncs, 5 to 8% on the kernel's first touch of pages and 5% on Go's monitor. The rest was in many small parts, each paid at every wake-up.
Few of its nodes could gather, since nearly each was on a long path in one of the five lanes. The fair share of a full machine is least for those that need most, which are the trunk's. So the cure is to have all the others use less.

## The design

`flow/rounds.go` has it, and [the protocol](../../docs/engineer/protocol.md#a-slow-processor) the figures. It applies only to a node of a large cluster that has been short of CPU, so a simulated valley with no such phones is as it was.
[Waves](backbone.md) would have done the same for the whole mesh, but only by the root's word, and they do not let a node leave its radio unread.

| slow machine; its cores | build | its µs a hand-over | SOS | any | healing | refused | promises |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 3; 3 | before | 95 | 10.6 | 26.2 | 48 | 903 | kept |
| 3; 3 | larger groups of signatures, and cheaper searches | 111 | 10.9 | 44.6 | 63 | 580 | **broken** |
| 3; 3 | those, rounds, and side lanes that prefer the main parent | 72 | 7.3 | 19.0 | 47 | 1 | kept |
| 3; 3, few origins still | longer waits to pull and for a heartbeat, and no waits taken for full air | 62 | 5.1 | 16.6 | 50 | 0 | kept |
| the same | with rounds of 900 ms that fall more slowly with height | 69 | 9.7 | 35.0 | 63 | 0 | **broken** |
| 3; 3, many origins from here on | no falling back on pulls | 78 | 6.8 | 12.1 | 54 | 461 | kept |
| 3; 3 | side lanes that follow the main one outright, also in bursts | 71 | 6.1 | 19.2 | 51 | 0 | kept |
| 3; 3 and 4; 3 | wider windows, larger slices, fewer pulls of backlog | 76, 66 | 6.8, 9.7 | 15.0, 11.5 | 52, 44 | 3, 0 | kept |
| 4; 4 | the same | 73 | 7.5 | 7.5 | 43 | 0 | kept |
| 4; 3 | ages that count the wait in the radio | 73 | 6.7 | 11.2 | 48 | 0 | kept |
| 3; 3 | the same, in a run whose tree split | 82 | 8.3 | 24.5 | 47 | 739 | kept |
| 3; 3 | rounds outlast a split, and the trunk's windows are as before | 68 | **5.9** | **7.9** | 51 | 0 | kept |
| 3; 2 | before | 129 | 42.6 | never | never | 260 | **broken** |
| 3; 2 | as for 4 cores | 93 | 45.6 | never | never | 975 | **broken** |
| 3; 2 | ages | 91 | 35.3 | never | never | 623 | **broken** |
| 4; 2 | rounds outlast a split | 78 | 14.6 | never | 64 | 190 | **broken** |

Times are seconds at p99, to the last phone. Two runs are left out: one that was stopped at its start, and one in which a host took back half of the slow machine, which broke Reach. So are four repeats, which kept or broke the promises as their rows did.

| by itself | gain |
| --- | --- |
| A search reads up to 1,024 keys in a row, and does not look for each cut by its rank | Searches fell from 12.7% of the machine to 5.5%, and to 3% with rounds. The cuts are the same |
| Up to 256 signatures in one equation, by the library's other method | Among strangers, 37 µs each in 32s and 64s, 30 in 128s and 26 in 256s, on a busy machine. Only leaves have groups of that size |
| Rounds | A node's calls fell from about 58 a second to 25, and its machine from 111 to 72 µs |
| Side lanes that follow the main one | A quarter of the nodes had 25 or more hops below them in some lane, and now about a tenth. Changes of parent in those lanes fell from 1 a second to 0.1 |
| A throttled node keeps 1.5 MB of the latest messages in memory | Reads for neighbours that were behind had been 4.8%. Not timed again |

## Wrong guesses

- **That the late phones were short of CPU.** On 4 cores the last status still took 15 s, at nodes that hardly waited. A leaf's window allowed 800 ms for a round trip that now took more, and so closed.
- **That a wider window is harmless.** On the trunk, heartbeats then waited behind two seconds of messages. Only links with a long round have it.
- **That a node in rounds can judge the air.** It allowed twice its mean wait for a core, and then eight times. Frames wait behind whole rounds, so some nodes found the air shared, and stopped gathering.
  Once a split had made the pieces too small for side lanes, all of them did. That was three runs of eight. Such a node now leaves the air to its neighbours, so **a town whose phones are all short of CPU would not find its air full.**
- **That lateness shows in ages.** Behind a machine on 2 cores status took 17 s, and no node measured over 1.4 s. An age left out the wait in the radio. And after each change of parent the newest were pushed,
  while the rest waited to be pulled. That is probably why the machine that cut the valley at full size reported nothing.
- **That longer rounds are cheaper still.** They were not, though that run's fleet was the slower one too.

## Not built

- **The merged check.** It would spare a stranger's key its unpacking, which is about 4 µs of 70, for 95 lines of our own on the path that refuses forgeries.
- **An SOS that passes status in the inbox.** The inbox is a place in history, so that needs a second place and a new folder. A throttled relay takes no status while its application is behind, which has the same effect for all but one batch.
- **Syncs that Go's monitor does not see.** A disk that hangs would then stop the radio too. With rounds the monitor takes 3 to 4%, and 8% on 2 cores.

## What stands in the way

- **Healing is bound by the CPU.** Three cores take about 290 messages a second at each phone, of which 200 are fresh, and the machine is 94% busy. A boat there needs 11,900 messages, or 34 s of its share.
- **Signatures are 35%,** and nothing else has over 8%.

## The second question

At full size every promise held. But some phone was always 4 s behind its neighbours, and after a machine had lost power, status was refused for the sake of air that nobody shared.
Do both show on the same fleets, if the middle machine is killed at the peak, and what cures them?

## The tail, and the false air

| slow machine; its cores | build | its µs a hand-over | SOS | any | healing | refused | promises |
| --- | --- | --- | --- | --- | --- | --- | --- |
| none, and one killed | as at full size, with what a relay lacks counted as late | | 4.1 | 4.9 | 40 | 0 | kept |
| the same | half rounds, short ones in a repair, and trips without the rounds | | 3.5 | 4.4 | 34 | 0 | kept |
| 4; 3 | that | 87 | 9.3 | 17.4 | 54 | 8 | kept |
| 4; 2 | that | 106 | 22.9 | never | never | 646 | **broken** |
| 4; 4 | whole rounds for 6 s at a time, not 30 | 80 | 6.7 | 8.6 | 42 | 1 | kept |
| 4; 4 | and 2.25 times the credit for backlog | 82 | 4.9 | 6.9 | 48 | 0 | kept |
| none | the same, twice. In the second a host took back 26% | | 4.3, 5.4 | 4.6, 8.3 | 33, 40 | 0 | kept |
| none | **and a second read after a full one** | | **2.7** | **2.9** | 33 | 0 | kept |
| 4; 3 | **the same** | 84 | 7.9 | **15.7** | **54** | **2** | kept |

These are other hosts than the first table's, and the slow machine's hand-overs were a sixth dearer on them. **So at 2.7 times as slow, a few refusals and a p99 just over 15 s are within the draw.**

- **A round brought more than a pipe holds.** A trace found one leaf on an idle machine that was 3 s behind all its neighbours for 15 s. It got 64 KB in each round, and two copies of the traffic were more.
  Plain gathering has a bound on the bytes of a read, which I had left out. A full read is now followed by another, and the drill's pipes hold 256 KB, about as a socket does. The two were not timed apart.
- **Waits of several round trips counted the rounds in each.** A trip was 0.6 to 1.2 s, so a phone waited up to 5 s to pull an SOS, and 2 s more to find its parent dead.
- **More credit for backlog gained nothing here,** where the slow machine is full. It was kept for the valley's many machines that are only busy. Healing there went from 40 to 33 s, with all the other changes and other hosts.
- **The false air did not show again** in two runs with a killed machine, so its cause is reasoned, and not traced. One or two nodes in a hundred take some other wait for the air's. Under a new root, the count of phones comes in a heartbeat later than the count of those,
  so for a moment they pass for a sixteenth of all. Such word now counts for nothing while the count has just halved. The next run at full size refused nothing.
- **On 2 cores the reports come, but too late.** The first is 11 s after the boats, and status that was saved before it still came over 30 s late. The machine does not catch up even when the traffic has ended, at about 100 µs a message. Refusing cannot take back what is saved.

## A starved leaf

[The drill of 40](slow-phones.md) ran four at a time on a quiet machine of 32 cores, with one disk, three times in turn. Its aims are SOS in 3 s, and at 0.012 status in 5 s.
A leaf that pulls for want of CPU no longer gathers, and once it lacks a thousand it pulls for 300 ms at a time, not 700. The later commit also has the cheaper searches and signatures.

| seconds at p99, at the starved phones | `01c544bf`, before | after |
| --- | --- | --- |
| share 0.012: SOS | **4.0**, 1.9; **3.1, 3.1**; 1.3, 1.4 | 1.5, 1.6; 1.2, 1.2; 1.4, 1.5 |
| status | **86, 10; 80, 85**; 2.1, 2.4 | 2.7, 3.7; 1.8, 1.8; 3.4, 3.5 |
| share 0.006: SOS | **27, 36; 79, 24**; 2.8, **3.5** | **3.2**, 2.6; 2.0, 2.5; **3.6, 3.6** |

**So 0.012 passed six times of six, and 0.006 three times.** The host's speed moved much between rounds, and in the third the older commit was no worse. Nothing was refused, and the others' p99 was 0.5 s or less.
With its disks in memory, one pair at 0.006 gave 2.5 s without the two changes and 1.7 s with them. The runs that were to tell them apart were spoilt by other load.
`de33cfd5` itself ran once at each share, on four cores of a machine at a load of 150 to 270, and **failed both.** SOS took 2.1 and 2.5 s, but the others took 1.1 and 1.2 s. At 0.012 status took 16 s, one was refused, and a promise broke.

The chain of five saved 14,900 a second of the 20,000 offered in one run, and **7,100 in another, where 9,500 are asked.** In that round the machine waited over four times as long for its host. Neither run refused any, or was late.

The trials' switches and their trace are in the history as `86db5423`.

**On a quiet machine, at `e6280eaa`,** the drill of starved phones ran once with each share, side by side, and **missed both.** At 0.012 promises were kept, SOS took 1.7 s, and status 5.7 s where 5 is asked. At 0.006 SOS took 4.2 s, where 3 is asked. The chain of five then passed, with 10,150 a second.
