# With IPv6 off, a machine on two segments with the same subnet links on only one (open)

**Found by** a tester, a model, on real nodes, with two self-assigned addresses or two routers' 192.168.1.0/24. With IPv6 on it links on both. No release has done better.

**Cause.** The system routes that subnet to the first interface, and a neighbour on the second is in the subnet, so it is no stray.

**Test.** A case of `TestBrokenNetworks`.

**Not built.** A machine could open the second port whenever two of its subnets overlap. Its neighbour would have to hear of that port, which is [the same problem as with unequal masks](no-link-unequal-masks.md).
