# 40,000 real processes, with throttled nodes

## The question

At `d15e774e`, three slow machines of 256 [broke Reach](where-the-time-goes.md). On [a dozen machines](dozen-machines.md), throttled nodes now keep every promise with one machine slowed on purpose, where that release breaks them.
Does that hold at full size, where the slow machines are the host's own draw and the way across is 275 hops? And where does the time go now? A dozen machines have neither that depth nor that spread of speeds.

The run is `tidewater`, seed 20272, on 256 machines of 8 cores, one of which loses power at the peak.

## The answer: no

One run of `ab5a61ca`, by the drill's own judge and table. **It broke Reach 178,517 times, and "never lost" 2,020 times.** Those breaches that the report lists are status that came late. No second judge read the record.
It also **refused 17% of status,** where `d15e774e` refused none. It is another draw of machines, so the two cannot show what the code gained: 70 of 256 did not keep up, and one host took back 62% of its machine.

| seconds | limit | `d15e774e` | now | must |
| --- | --- | --- | --- | --- |
| SOS to the last phone, p99 | 3.2 | 24.1 | **18.9** | 9 |
| any message, p99 | 3.2 | never: 89 of 6,963 | **never: 399 of 5,540** | 15 |
| the same, over one phone in a hundred: SOS; any | | | 10.3; 28.0 | |
| healing, p99 | | 61 | **41.6**, and 26.7 for SOS | 40 |
| healing: half, 90%, last | | 46, 52, never | 38.7, 40.5, never | |
| CPU for a hand-over at the peak, on the median machine | 46 µs | 153 µs | 116 µs | |

The limit is the fewest hops across the valley on idle radios.

| sent | message | saved | half | 90% | last | long tail |
| --- | --- | --- | --- | --- | --- | --- |
| 30 to 60 s | typical SOS | 0.01 | 1.5 | 3.1 | 5.0 | 1.6 |
| | p99 SOS | 0.27 | 3.1 | 4.7 | 10.2 | 6.8 |
| | typical status | 0.01 | 1.6 | 3.2 | 7.5 | 4.3 |
| | p99 status | 0.19 | 3.1 | 5.0 | 20.0 | 15.1 |
| 60 to 90 s | typical SOS | 0.01 | 2.2 | 4.4 | 12.8 | **8.5** |
| | p99 SOS | 0.56 | 5.4 | 8.0 | 19.3 | **12.2** |
| | typical status | 0.15 | 2.8 | 5.5 | 44.2 | **39.3** |
| | p99 status | 2.93 | 6.1 | 8.9 | never | |

Half and 90% are of the watched phones that had no fault. Each column has its own percentile.

| from 60 to 90 s | median machine | ninth in ten | worst | machine 181 |
| --- | --- | --- | --- | --- |
| cores in programs | 46% | 52% | 57% | |
| cores in the kernel, which includes sending | 23% | 26% | 34% | |
| cores taken by the host | 4% | 10% | 62% | 5% |
| cores idle | 27% | 17% | 5% | 5% |
| a node waits for a core, summed over its threads | 21% | 46% | 114% | 114% |
| a node waits for the disk | 1.0% | 2.4% | 28% | 7.5% |
| µs a hand-over | 116 | 141 | 255 | 255 |

**Why the last were last: one slower machine.** Machine 181 was last for 551 of the 554 slowest messages. It checked signatures as fast as others at the start, so it got 167 phones, and its host took little. But a hand-over cost it twice the median's CPU.
Machine 14, whose host took 52%, was last for 3. The one that lost power was last for none.

## What follows

- **Throttled nodes did not save a whole machine that is slow.** Its 167 phones are neighbours, so none is a straggler among sound ones, and all go on relaying. Each had about 48 ms of a core in a second, which at 255 µs is 190 hand-overs. It needed 200, and its boats' backlog besides. So it never fell to the 60 µs of a starved phone alone. Why a hand-over cost so much there was not traced.
- **Admission paid the price and did not get the benefit.** It refused 17% for the whole valley, and that machine was late all the same. Which place reported the room was not recorded.
- **Nine phones in ten have a slow SOS in 8 s,** as before, against 4.3 in the simulator. So the must of 9 s has almost no room for a tail. Relays that wait for a core are still the likely cause.
- The next trial should be a dozen machines with one on two cores, or with a costly kernel, before another of this size.
