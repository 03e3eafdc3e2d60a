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
