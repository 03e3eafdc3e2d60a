# 40,000 real processes, while machines fail

## The questions

One machine of 32 cores has shown that 22 nodes a core keep a strip of 90 hops within 1.25 times the simulator's p99 ([the figures](../../docs/engineer/drill.md#one-machine)).
It holds about 700 nodes, and so leaves three questions that only more machines can answer.

1. **Side lanes** begin at 1,500 phones, and no real process has run them since the controller changed. Do they cost what the simulator says?
2. **Disks.** 840 nodes on one disk were twice as slow as the simulator. Are 160 on each of many disks?
3. **Depth.** Does the density hold over 300 hops, where each hop may wait for a core, while machines lose power, are cut off and stand still?

`town` on 26 machines of 8 cores is the smallest run that answers the first two at the full run's density, and rehearses the faults. Only `tidewater` on 256 answers the third.

That rehearsal kept every promise, but took 15 s where the simulator takes 0.9. So there is a fourth question, which a quiet host of 32 cores has not shown:
what makes the boats' burst so late on small VMs whose hosts take time back? A deep valley with side lanes needs 1,800 phones, and so 12 machines for each variant.

## The sum

At 19.5 nodes a core, each has 51 ms of CPU a second. A delivery costs about 155 µs with the radio and the application, and more on the slower VMs.
So a node can take 330 messages a second at the very most. The peak is 200, which fits, and before the boats return a drill is within 10% of the simulator.
The boats bring 3,600 more, and have 60 s for that. The least credit still let 150 to 200 of them through each second, so machines were 80 to 98% busy for 30 s.

## Trials

The scenario is `scenario new --phones 1850 --length 7 --seed 5`, on 12 VMs of 8 cores. It is 67 hops long, and the simulator's p99 is 1.2 s, with healing in 8 s.
Each row is one run. **Fleets differ by more than most changes do,** so only rows with the same letter can be compared. I compared four fleets before I saw that, and learned nothing from it.

| fleet | change | spread p99 | for SOS | heal p99 |
| --- | --- | --- | --- | --- |
| A | none | 5.5 s | 4.2 s | 32 s |
| A | no measure of the air; always the least credit, and no hurry | 8.0 s | 5.8 s | 35 s |
| B | no measure of the air | 7.5 s | 5.7 s | 34 s |
| B | the same, on a loop device | 6.0 s | 5.1 s | 34 s |
| C | the trunk's nodes at `nice` -5 | 9.9 s | 4.9 s | 37 s |
| D | the trunk's nodes with short slices, at the same `nice` | 3.3 s | 2.9 s | 34 s |
| E | all but the trunk run only when it is idle | 13.1 s | 6.2 s | 39 s |
| F | the same, with a lower first credit. Hosts took back up to 58%, and SOS were slow to save | 31.3 s | 20.6 s | 58 s |
| G | short slices; a wait for the CPU is not one for air, as in all rows below | 13.1 s | 8.2 s | 36 s |
| G | and idle cores poll, as in all rows of I and J | 17.2 s | 11.3 s | 37 s |
| H | `nice` -5. Reach broke | 34.1 s | 12.2 s | 46 s |
| H | and idle cores poll | 18.2 s | 9.1 s | 41 s |
| I | `nice` -5 | 10.8 s | 8.1 s | 37 s |
| I | and a starved node grants 0.7% of its radio, not 3%, and syncs each 500 ms | 3.5 s | 3.4 s | 39 s |
| J | **that, with all nodes alike (chosen)** | 2.9 s | 2.8 s | 41 s |
| J | that, with short slices | 2.5 s | 2.3 s | 39 s |

- **My first guess was wrong.** I took the node's measure of shared air to be the cause. A trace of every node showed that 95% saw no wait at all.
  It does matter on a machine that is full: there a fifth of the nodes took the air for crowded, and the whole mesh gave up its side lanes and its spine.
  A starved node now takes its own lateness off each frame's delay.
- **Less backlog is the cure,** and it costs little healing, since the rest goes in bulk once the peak is over. The two parts of that change were not run apart.
  When the 10 s of starvation ended, all nodes let backlog in at once, and starved again. So the credit now doubles every 1.5 s. That was added after these trials.
- **Priority for the trunk gained little** once no machine was full, and a phone gains nothing from it. It was not kept.
- **Polling** is a setting of the machines, and not of Floodlight. A virtual core that halts must wait for its host again. With polling the median share
  taken back fell from 10 and 18% to 2%, and a delivery's cost by 10 and 20%. It does not help a machine that is full.
- **The first seconds of a burst are still slow.** No node knows that it is short of CPU until then. A slow start for every wave of backlog would cost real phones healing time, and was not built.

## The first full run

`tidewater`, seed 9101, ran at `e20764b` on 256 VMs of 8 cores, with the faults that [the manual](../../docs/engineer/drill.md#tidewater) lists. **It kept every promise,** by both judges, and refused nothing.
Spread p50 and p99 were 9.9 and 20.0 s, SOS took 14.8 s, and healing 46 s. Until the boats returned, p99 was 5.0 to 5.2 s.

One machine made that tail. Of 3,764 messages that took over 9.5 s, 3,761 came last to it or to its four neighbours. Its trial of speed gave 1.44 times the median, so it took 225 phones,
and then cost as much for each as any other. The quickest fifth of the machines now count as no quicker than the rest.

That leaves one question, which again needs all 256: with no such machine, is p99 within twice the simulator's?

## The second

At `c059b7e` every promise was kept again, and p99 was 12.3 s. From the boats' return until 75 s, through all three faults, it stayed under 6.3 s.
Then the host of one machine took back 39% of its time. That machine and its neighbour were last for about nine in ten of the messages that took over 9.5 s. No trial at the start can foresee that.

So the density does hold over 300 hops, but with no room for a machine that loses a third of its speed, and among 256 there tends to be one. Twice the simulator's p99 is missed.
What is left to try is a cheaper delivery, such as one signature for a boat's whole backlog. I did not run it again for a better draw.
