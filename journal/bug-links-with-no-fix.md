# Four limits of links

All were reported by models at `7fbccfa`.

**A weak, full path can drop its link (no fix).** A path on which TCP delivers nothing for 5 s looks just like a dead one, which a driver must report. [A patience of 20 s](lan-radio.md#a-weak-port) was tried, and made more SOS late.
It costs a dial and no promise: behind 64 kbit/s among four fast nodes, the weak node dialled 3 to 9 times in 140 s, and the slowest of 120 SOS in ten runs took 4.0 s.

**Two links for a round trip (no fix).** If addresses change and the driver gives no caller's beacon, nothing says who is calling until the link is up. To refuse every unknown address would shut out phones that scans miss.
The driver's contract forbids it, the drivers here give the beacon, and the proofs then close one link (`TestProofsShowUpASecondLink`).

**No link across subnets with IPv6 off (open).** Neither end has a route to the other. Both would have to bypass routing, with a listener bound to each interface, which was not attempted. The log says what to do.

**No link on a path under 1,280 bytes, where no end that dials runs Linux (open).** Only the dialler can ask for smaller segments, and the driver does so only on Linux. There was no other system to try it on.

`TestBrokenNetworks` shows the last two.
