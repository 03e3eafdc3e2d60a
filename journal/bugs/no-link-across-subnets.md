# No link across subnets with IPv6 off

**Found by** a model at `7fbccfa`. Two machines on one switch, with addresses from different routers or from none, heard each other's beacons and never linked.

**Cause.** Neither had a route to the other, or its route led to a dead router.

**Fix,** on Linux (`radio/lan/strays.go`). A socket that is tied to an interface and set not to route takes any address to be on that segment. Both ends need one, since the listener's answer is routed too.
The usual port cannot be such a socket, or it would answer no routed caller. So a node that hears a source outside its subnets opens a second port on each interface, until 30 s after the last.
Beacons from that port go to UDP 4745, where each interface has its own socket. So a dial knows its interface, and earlier releases, which could not use the port, never hear of it.

**Tests.** The three cases of `TestBrokenNetworks` with an old lease and no IPv6.

**Cost.** While such a source is heard: three sockets and one more beacon a second on each interface, and one more endpoint to try. A firewall that allows only the usual ports leaves things as they were.

**Left.** Other systems, which there was none of to try. And a machine with `rp_filter` on and no route to the other: its kernel drops the packets before any socket sees them, so only raw sockets, which need root, could help. A case of `TestBrokenNetworks` shows that.
