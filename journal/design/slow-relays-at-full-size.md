# 40,000 real processes, with rounds

## The question

With [rounds](slow-relays.md), seven machines keep every promise and refuse nothing while one that spans the valley is 2.7 times as slow as the rest.
Does that hold 275 hops across, with the hosts' own draw of slow machines, and what do rounds add to an SOS along such a trunk? Seven machines have neither that depth nor that draw.

The run is `tidewater` on 256 machines of 8 cores, one of which loses power at the peak.

## The answer: every promise held, twice, and SOS missed 9 s

Both runs are by the drill's own judge and table. No second judge read the records. **The hosts were kinder than in the three runs that broke Reach,** so neither run had a machine like the one that cut the valley.
Only the seven machines show that case mended.

| seconds | limit | `d0f0ca9b` | `0ad68800`, seed 20274 | `de33cfd5`, seed 20275 | must | aim |
| --- | --- | --- | --- | --- | --- | --- |
| promises | | Reach broken | kept | kept | kept | |
| status refused | | 13.4% | **2.5%** | none | none | |
| SOS to the last phone, p99 | 3.3 | 15.6 | **12.5** | **9.9** | 9 | 6.6 |
| any message, p99 | 3.3 | 41.9 | 12.6 | 10.5 | 15 | 6.6 |
| the same, over one phone in a hundred: SOS; any | | 10.6; 30.7 | 8.3; 8.6 | 6.5; 6.7 | | |
| healing, p99 | | 54.0 | **40.02** | 33.0 | 40 | 23 |
| healing: half, 90%, last | | 51, 54, 55 | 32, 37, 45 | 23, 27, 37 | | |
| µs a hand-over at the peak, on the median machine | 46 | 96 | 79 | 71 | | |
| the most that a host took back at the peak | | 51% | 31% | 17% | | |

The limit is the fewest hops across the valley on idle radios.

## Where the time went

| sent | message | saved | half | 90% | last | long tail | in the first run: half, 90%, last |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 30 to 60 s | typical SOS | 0.01 | 1.7 | 3.3 | 4.6 | 1.3 | 1.9, 3.6, 4.8 |
| | p99 SOS | 0.04 | 3.3 | 4.8 | **11.6** | **8.1** | 2.9, 4.6, 7.4 |
| | typical status | 0.01 | 1.7 | 3.3 | 4.7 | 1.3 | 1.9, 3.5, 4.8 |
| | p99 status | 0.06 | 3.2 | 4.7 | **11.7** | **8.4** | 3.0, 4.7, 6.9 |
| 60 to 90 s | typical SOS | 0.01 | 2.1 | 3.8 | 5.4 | 1.6 | 2.6, 4.5, 8.0 |
| | p99 SOS | 0.09 | 4.0 | 5.6 | 7.5 | 2.9 | 4.3, 6.4, 12.7 |
| | typical status | 0.01 | 2.1 | 3.8 | 5.6 | 1.8 | 2.7, 4.6, 8.8 |
| | p99 status | 0.09 | 4.0 | 5.7 | 8.1 | 3.5 | 4.3, 6.6, 12.9 |

Half and 90% are of the watched phones that had no fault. Each column has its own percentile.

| from 60 to 90 s | median machine | ninth in ten | worst | the same, in the first run |
| --- | --- | --- | --- | --- |
| cores in programs | 35% | 38% | 41% | 38, 42, 50% |
| cores in the kernel, which includes sending | 19% | 22% | 24% | 19, 23, 26% |
| cores taken by the host | 3% | 5% | 17% | 3, 5, 31% |
| cores idle | 42% | 37% | 31% | 40, 33, 22% |
| a node computes | 2.2% | 2.4% | 2.9% | 2.3, 2.6, 3.7% |
| a node's radio sends | 7.5% | 8.2% | 9.2% | 7.1, 7.8, 8.8% |
| a node waits for a core, summed over its threads | 4.9% | 8.7% | 16% | 5.3, 9.7, 23% |
| a node waits for the disk | 0.8% | 1.1% | 3.4% | 0.8, 1.2, 3.0% |
| µs a hand-over | 71 | 79 | 97 | 79, 93, 133 |

For the rest of its time a node waits for a frame or a timer.

## Why the last were last

**In the first run, for the rounds themselves.** The 1,798 messages that took over 9 s came last to 167 phones, on ordinary machines. Each was behind for a few seconds.
Its 233 refusals were all by the room of the air, which nobody shared, and began 5 s after the loss of power. [Both were mended](slow-relays.md#the-tail-and-the-false-air) before the second run.

**In the second, for one phone with one way in.** All 20 SOS that took over 9 s came last to phone 7404, before the boats were back. Only one other phone was in its range, near the edge of that.
What was sent from 54 to 58.6 s reached it all at once, at 65.6 s. So that link probably broke, and took 12 s to be found dead and made again. The record has nothing that shows which step was slow.
Fifteen SOS are one in a hundred. With that phone's at their watched figures, the p99 would be 7.3 s. **That is no figure for the run, which missed.**

## What stands in the way

- **SOS in 9 s:** the repair of a sole link. The p99 is of the last of 40,000 phones, so any one outage of 8 s sets it.
- **6.6 s:** nine phones in ten have a slow SOS after 5.6 s, and the longest way has 270 hops. Rounds and their sync then add up to a second at the end of a branch, and some phone is always mending a break.
- **Healing in 23 s:** half of the boats take that long, while the median machine is 42% idle. Backlog has at most 7% of a radio, and less through any machine whose nodes wait 15 ms for a core. Which of those binds was not measured.
