# No link on a second segment without IPv6

**Status.** Open: missing

**For users.** With IPv6 off, laptops in one subnet on two segments may not link. Leave IPv6 on.

**Tests.** A case of `TestBrokenNetworks`.

**Notes.** With IPv6 off and strict `rp_filter`, or off Linux, no link [on a second segment with the same subnet](../no-link-same-subnet-twice.md). Raw sockets, which need root.
