# Where the time goes

The main job at full size, at `d15e774e`, before any redesign. A model made the measurements, one run each. The sampler, the trace and the oracle are in commit `62c3b597`, under `trials/`.

Two runs are needed, since a drill has real processors and no shared air, and the simulator has shared air and no processors.

- **Real processes:** `tidewater`, seed 20271, under `drill` on 256 VMs of 8 cores. They differed in speed by up to a factor of two, and one lost power for 9 s at the peak.
- **Shared air:** `tidewater-air`, seed 1, under `sim`. Its model of the air is good to about a factor of two.

## The table

Times are seconds from the send. "Slow" is the slowest 1%.

| | real processes | shared air |
| --- | --- | --- |
| **The limit** | **3.3** | **3.2** on idle air; the oracle needs **7.0** for SOS and **7.5** for all |
| p99 to the last phone: SOS | **24.1**, or 7 times the limit | **17.0**, or 2.4 times the oracle |
| p99 to the last phone: any message | **never**: 89 of 6,963 had not got round at the end | **36.2**, or 4.8 times the oracle |
| Promises | **Reach broke** 316,439 times. Nothing was refused | All kept. 9% of status was refused |
| *Before the peak (30 to 60 s): half, 90%, last; tail* | | |
| typical SOS | 1.5, 3.1, 4.2; 1.2 | not split by phase |
| slow SOS | 3.0, 4.6, 8.9; 4.3 | |
| *The peak (60 to 90 s), or for shared air the whole run* | | |
| typical SOS | 2.4, 4.9, 13.6; **8.8** | 3.6, 6.3, 9.1; 2.8 |
| slow SOS | 5.8, 8.4, 25.1; **16.7** | 6.0, 9.0, 15.2; **6.2** |
| typical status | 2.6, 5.9, 23.6; **17.7** | not traced |
| slow status | 7.6, 10.6, never | last 33.6, of which **19.9** before it was saved |
| *Saving at the peak: typical, slow* | SOS 0.01, 0.79; status 0.02, 0.88 | SOS 0.1 |
| *The boats heal: half, 90%, last* | 46, 52, never. The simulator has 9.3, 10.9, 11.6 | p99 48.7 |
| *What machines did at the peak* | median machine; the worst | the way of a slow SOS to its last phone |
| computing | 50% of the cores in programs; 62% | not modelled |
| sending, and the rest of the kernel | 21%; 27%. They sent 8 MB/s; 15 | 4.7 s of latency, airtime and retries |
| on disk | a node waited 0.9% of its time; 7.7% | 0.1 s |
| waiting | idle 25%. A node waited for a core **22%** of its time; **96%**. Hosts took back 4%; 33% | **4.0 s** for air, **6.4 s** to be pulled, and 0.1 s in deliberate gaps |
| **Why the last were last** | **Slower machines.** Three of 256 were last for 4,297 of the 4,372 messages that took over 10 s | **Waiting for others.** A phone whose tree link had broken or moved pulled the message later: 99.9% had it at 10.1 s |

### How it was counted

- **The limit** of the drill is the fewest hops across the valley, at 12 ms each. Processors need not bind: a phone had 51 ms of a core in each second, and 200 messages at a saturated relay's 46 µs take 9 ms.
- On shared air, 3.2 s is the quickest path over any phones in range, with nothing else on the air. The oracle knows all positions, builds a backbone within the caps, and plays the same sends by the air's rules, with nothing moving or breaking. The true limit lies between the two.
- **Half and 90%** in the drill are of the watched phones that never failed, and the last is of all. Each column has its own percentile, so the tail is not always the difference shown. On shared air the figures are means of sampled messages, and only four of those were slow SOS.
- **Machines** were sampled from `/proc` once a second through the whole phase, and not only until 90% had a message, since messages overlap. Sending was not measured apart from the kernel's other work. For the rest of its time a node waits for a frame or a timer.
- The three slow machines spent 205 to 253 µs on a hand-over, were 7 to 10% idle, and their nodes waited for a core 81 to 97% of the time. The machine that lost power was not among the five worst.
- The busiest place's air was 52% full before the peak, and 82% in it. Bodies took 19 and 46 of those points, and access to the channel 24 and 14.

One drill cannot tell a worse commit from a worse draw of machines. [Two earlier ones](large-run.md) kept every promise.

## What follows

| what it shows | so | where |
| --- | --- | --- |
| Machines were busy. A hand-over cost 153 µs on the median one, which is three times a saturated relay's | Give each less to do, above all when it is behind | the node's loop |
| The tail is a few slow machines' own phones. Three starved phones of 40 show the same on one machine, where their SOS take 14 to 95 s | SOS first inside a node, and a tree that goes round slow phones | `flow`, `tree` |
| Boats healed five times slower than simulated, while the median machine was a quarter idle | Fetch at the rate that the machine has. The fixed least credit was the suspect, but [on one machine](slow-phones.md) dropping it gained little | `flow` |
| Status mostly waits unsaved, even while the air has room | Change how phones coordinate: [credit beforehand](path-and-room.md), in place of a gate that feels its way | `admission` |
| An SOS waits for air that only a queue makes dear, and the last phones wait to pull | A backbone, with waves below it that double as its pulse | `tree`, `broadcast` |

Neither run has a thin line, or an island. There the loss is not time but reach: nine SOS in ten never cross a line of 10 kbit/s once there is status, and with one resident in ten on the mesh, 75 to 84% of SOS never reach the largest island.
