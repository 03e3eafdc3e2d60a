# Two limits of links

Both were reported by models at `7fbccfa`, with two bugs: no link [across subnets](no-link-across-subnets.md), or [on a narrow path](no-link-on-narrow-path.md).

**A weak, full path can drop its link (no fix).** A path on which TCP delivers nothing for 5 s looks just like a dead one, which a driver must report. [A patience of 20 s](../design/lan-radio.md#a-weak-port) was tried, and made more SOS late.
It costs a dial and no promise: behind 64 kbit/s among four fast nodes, the weak node dialled 3 to 9 times in 140 s, and the slowest of 120 SOS in ten runs took 4.0 s.

**Two links for a round trip (no fix).** If addresses change and the driver gives no caller's beacon, nothing says who is calling until the link is up. To refuse every unknown address would shut out phones that scans miss.
The driver's contract forbids it, the drivers here give the beacon, and the proofs then close one link (`TestProofsShowUpASecondLink`).
