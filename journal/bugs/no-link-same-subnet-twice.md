# With IPv6 off, a machine on two segments with the same subnet links on only one

**Found by** a tester, a model, on real nodes, with two self-assigned addresses or two routers' 192.168.1.0/24. With IPv6 on it links on both. No release had done better.

**Cause.** The system routes that subnet to the first interface, and a neighbour on the second is in the subnet, so it is no stray.

**Fix.** A source that lies in the subnets of two interfaces is one that the routes may miss, so [the fix for unequal masks](no-link-unequal-masks.md) serves. If both machines have the subnet twice, each dials the other's second port. They link in about 8 s.

**Tests.** Four cases of `TestBrokenNetworks`.

**Cost.** The radio does not ask the system which segment has the route. So with IPv6 off it also hails the neighbours on that one, and a laptop with Wi-Fi and a cable to one network hails all.
While the radio dozes, its second ports have mailboxes too, or each such neighbour would wake it every second (`TestDozingRadioHearsItsSecondPortThroughMailboxes`).

**Still open** with strict `rp_filter`, where the kernel drops all that comes from that subnet on the second segment. A fifth case shows that.
