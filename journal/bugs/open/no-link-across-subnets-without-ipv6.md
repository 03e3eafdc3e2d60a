# No link across subnets without IPv6

**Status.** Open: missing

**For users.** With IPv6 off, laptops in different subnets may not link. Leave IPv6 on.

**Tests.** A case of `TestBrokenNetworks`.

**Notes.** [No link](../no-link-across-subnets.md) with IPv6 off across subnets, where one is not Linux, or has `rp_filter` on and no route to the other. Raw sockets, which need root.
